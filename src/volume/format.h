#pragma once

// A volume's file, as docs/reference/volume-format.md describes it.

#include <optional>

#include "volume/past.h"

namespace pagelend::volume {

/// Up to 0.5.0 an ordinary volume had version 1, and a strict one version 2.
inline constexpr uint32_t kFormatVersion = 3;

/// A page-sized place in the file.
using Slot = PageIndex;

inline constexpr Slot kSpareRootSlot = 0;
inline constexpr Slot kDraftRootSlot = 32;
inline constexpr Slot kMainRootSlot = 64;
inline constexpr Slot kPromiseSlot = 96;
inline constexpr Slot kFirstSlot = 128;

/// Where a page or a node of the map is, and what it must hold. Slot 0 stands for all zeros.
struct Pointer {
  Slot slot = 0;
  uint32_t checksum = 0;

  explicit operator bool() const { return slot != 0; }
  bool operator==(const Pointer&) const = default;
  static auto fields(auto& self) { return std::tie(self.slot, self.checksum); }
};

inline constexpr uint32_t kFanout = kPageBytes / sizeof(Pointer);
inline constexpr uint32_t kRootPointers = 512;
inline constexpr uint64_t kMaxBytes = uint64_t{kRootPointers} * kFanout * kFanout * kPageBytes;

/// What a slot holds: at level 0 the volume's page `index`, and above it the node that points to
/// kFanout things of the level below. The root points to level kTopLevel.
struct Name {
  uint32_t index : 30 = 0;
  uint32_t level : 2 = 0;

  static Name of(uint32_t level, uint32_t index) { return {index & 0x3fffffffU, level & 3U}; }
  uint32_t number() const { return uint32_t{level} << 30U | index; }
  Name parent() const { return of(level + 1U, index / kFanout); }
  Name child(uint32_t which) const { return of(level - 1U, index * kFanout + which); }
  bool operator==(const Name&) const = default;
  bool operator<(const Name& other) const { return number() < other.number(); }
};
inline constexpr uint32_t kTopLevel = 2;
/// With the root.
inline constexpr size_t kNodesOverPage = kTopLevel + 1;

uint32_t checksum_of(Name name, Bytes content);

/// What only a strict volume's root has. In any other it is all zeros.
struct Strict {
  /// Drawn when the volume is created.
  uint64_t id = 0;
  /// Drawn for this commit, and for the one before it.
  uint64_t mark = 0;
  uint64_t parent = 0;
  std::vector<Address> witnesses;
  /// While the witnesses are being changed, these must agree too.
  std::vector<Address> former;

  explicit operator bool() const { return id != 0; }
  static auto fields(auto& self) {
    return std::tie(self.id, self.mark, self.parent, self.witnesses, self.former);
  }
};

struct Root {
  uint32_t owner_uid = 0;
  uint64_t size_bytes = 0;
  std::array<Pointer, kRootPointers> top{};
  CommitId id;
  /// Stands for the file that this root was written to, as against its copies. 0 if not known.
  uint64_t file_id = 0;
  Past past;
  Strict strict;
  /// Where its generation began, if that is known, and its last move, if any.
  Origin origin;
  Move move;
  /// Tells the volume from all others that have had its name. It is stored from version 3 on.
  uint64_t volume_id = 0;
  /// A root keeps the one that it was read with until the next commit.
  uint32_t version = kFormatVersion;

  PageIndex pages() const {
    return static_cast<PageIndex>((size_bytes + kPageBytes - 1) / kPageBytes);
  }
  /// Those that its size allows.
  size_t top_nodes() const { return (pages() - 1) / kFanout / kFanout + 1; }
  static auto fields(auto& self) {
    return std::tie(self.owner_uid, self.size_bytes, self.top, self.id, self.file_id, self.past,
                    self.strict, self.origin, self.move);
  }
};

void encode_root(const Root& root, MutableBytes page);

struct ChosenRoot {
  Root root;
  /// It is a draft of which nothing shows that its commit was finished. The other two may be sound,
  /// and have been misread.
  bool is_doubted = false;
};

/// The root that counts, given the three slots' contents. Throws std::runtime_error, with a message
/// for the user, if none can be used or the format is a later one.
ChosenRoot choose_root(Bytes main, Bytes spare, Bytes draft);

/// Whether a release before 0.5.0 may have made this root's commit. Those wrote no drafts, and left
/// no word of unsaved writes in the file.
bool predates_drafts(const Root& root, Bytes draft);

}  // namespace pagelend::volume
