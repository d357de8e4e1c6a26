#pragma once

// A lender copies the pages that it hosts, still encrypted, to a few other lenders: its mirrors.
// Whoever loses the lender asks those for the same pages, and checks them in the same way.
// Where memory is too short for that, mirrors fold several lenders' pages into one: see Stripes.

#include "core/lender/messages.h"

namespace pagelend {

struct Mirror {
  Peer peer;
  /// Drawn anew each time that a lender starts to fill a mirror. Zero if there is none.
  uint64_t id = 0;

  static constexpr uint64_t kFolds = 2;
  /// Whether it keeps these pages in stripes.
  bool folds() const { return (id & kFolds) != 0; }
  /// What a set is called there.
  SetId name_of(const SetId& set) const { return {set.high ^ id, set.low}; }
  static auto fields(auto& self) { return std::tie(self.peer, self.id); }
};

/// From a lender to those who use it.
struct Mirrors {
  static constexpr uint8_t kType = 16;
  static constexpr bool kIsReply = false;
  /// A lost lender's load falls on this many others.
  static constexpr size_t kCount = 8;
  /// A mirror hears from its lender at least this often.
  static constexpr Duration kBetweenReviews = 1s;

  std::array<Mirror, kCount> all;

  static size_t place_of(const SetId& set, PageIndex index) {
    return mix(set.high + index / kRunPages) % kCount;
  }
  static auto fields(auto& self) { return std::tie(self.all); }
};

/// The payload has a page, as lenders keep it, for each change that does not forget one. With no
/// change, it only keeps the mirror alive. It is answered by a MirrorState.
struct ReplicaChanges {
  static constexpr uint8_t kType = 17;
  static constexpr bool kIsReply = false;
  /// Only a page in a stripe is taken out.
  enum class Kind : uint8_t { add, take_out, forget };
  struct Change {
    /// As Mirror::name_of gives it.
    SetId set;
    PageIndex index = 0;
    Kind kind = Kind::forget;
    static auto fields(auto& self) { return std::tie(self.set, self.index, self.kind); }
  };

  uint64_t mirror = 0;
  uint64_t rack = 0;
  std::vector<Change> changes;
  /// Of each page that is added. A shared page's is zero.
  std::vector<Peer> owners;
  /// Once a second it has one number: the replicas that the mirror should have after these changes.
  std::vector<uint32_t> count;
  static auto fields(auto& self) {
    return std::tie(self.mirror, self.rack, self.changes, self.owners, self.count);
  }
};

/// The same, for pages that were withdrawn. It ends a round trip.
struct WithdrawnPages : ReplicaChanges {
  static constexpr uint8_t kType = 19;
  static constexpr bool kIsReply = true;
};

/// From a mirror that folds: it wants these pages taken out at once, or has lost them.
using WithdrawReplicas = PageList<25>;
using LostReplicas = PageList<26>;

/// From an owner: the mirror is to become the lender of these pages.
struct AdoptReplicas {
  static constexpr uint8_t kType = 27;
  static constexpr bool kIsReply = false;

  uint64_t mirror = 0;
  SetId set;
  RunMask pages;
  static auto fields(auto& self) { return std::tie(self.mirror, self.set, self.pages); }
};

struct AdoptedReplicas {
  static constexpr uint8_t kType = 28;
  static constexpr bool kIsReply = true;

  MovedPages moved;
  /// Of the same run: the pages that were asked for, and those that the mirror lacks.
  uint32_t asked = 0;
  uint32_t missing = 0;
  static auto fields(auto& self) { return std::tie(self.moved, self.asked, self.missing); }
};

struct MirrorState {
  static constexpr uint8_t kType = 18;
  static constexpr bool kIsReply = true;

  uint64_t mirror = 0;
  /// The replicas that this mirror has, and how many more the node takes.
  uint32_t pages = 0;
  uint32_t takes = 0;
  /// As in PushedPages.
  uint32_t room = 0;
  /// The counts differ, so the lender is to list what it has copied.
  bool wants_list = false;
  static auto fields(auto& self) {
    return std::tie(self.mirror, self.pages, self.takes, self.room, self.wants_list);
  }
};

/// Some of the replicas that a lender counts on, or that its mirror has. The other answers with
/// those of them that it knows nothing of, and the first then gives these up.
template <uint8_t Type>
struct ReplicaList {
  static constexpr uint8_t kType = Type;
  static constexpr bool kIsReply = false;
  /// A lender of 64 GB is through in ten seconds.
  static constexpr size_t kUsualRuns = 48;
  static constexpr size_t kMaxRuns = 2 * kUsualRuns;
  static constexpr Duration kInterval = 1ms;
  struct Run {
    /// As Mirror::name_of gives it.
    SetId set;
    RunMask pages;
    static auto fields(auto& self) { return std::tie(self.set, self.pages); }
  };

  uint64_t mirror = 0;
  bool is_answer = false;
  std::vector<Run> runs;
  static auto fields(auto& self) { return std::tie(self.mirror, self.is_answer, self.runs); }
};
using LendersList = ReplicaList<29>;
using MirrorsList = ReplicaList<30>;

/// The lender has dropped these pages, but they are still wanted.
using OrphanReplicas = PageList<22>;

struct EndMirror {
  static constexpr uint8_t kType = 20;
  static constexpr bool kIsReply = false;

  uint64_t mirror = 0;
  /// None from the lender. An owner names its set, and ends only that.
  std::vector<SetId> sets;
  static auto fields(auto& self) { return std::tie(self.mirror, self.sets); }
};

}  // namespace pagelend
