#pragma once

#include <optional>

#include "abi/sketch.h"
#include "store/page_codec.h"

namespace pagelend {

inline constexpr size_t kWordBytes = 8;
inline constexpr size_t kWordsInBlock = kBlockBytes / kWordBytes;

inline void bring_into_cache(Bytes bytes) {
  for (size_t at = 0; at < bytes.size(); at += 64) __builtin_prefetch(&bytes[at], 0, 2);
}

/// Some words of a page, by their numbers, in rising order.
class Words {
 public:
  /// A patch costs its size in memory for as long as its page is away, so it is at most a third.
  static constexpr size_t kMost = 270;

  // Most of the numbers are never used, so they are not cleared.
  Words() {}  // NOLINT(*-member-init, *-use-equals-default)
  /// Takes what starts with another's `bytes`.
  explicit Words(Bytes bytes);
  Bytes bytes() const;

  /// These two give nothing if there would be more than `most`.
  static std::optional<Words> not_zero(Bytes page, size_t most);
  std::optional<Words> with(const Blocks& blocks, size_t most) const;

  size_t size() const { return size_; }
  const uint16_t* begin() const { return numbers_.data(); }
  const uint16_t* end() const { return begin() + size_; }
  void clear() { size_ = 0; }
  /// It is higher than all the others.
  void add(size_t word) { numbers_.at(size_++) = static_cast<uint16_t>(word); }

 private:
  uint16_t size_ = 0;
  std::array<uint16_t, kMost> numbers_;
};

/// Tells later how a resident page differs from its base.
struct PageWatch {
  Bytes bytes() const;

  /// Of the page as it came.
  Sketch sketch;
  /// Those that were not its base's then.
  Words patched;
};

/// How a page differs from its base. The next daemon reads the packed form, so that is a part of
/// kept::kFormat: the whole page's MAC, and then either the Words and their values, or a count that
/// no Words has and the whole page, compressed.
struct Patch {
  /// Two of these fit in a frame.
  using Room = std::array<std::byte, kPageBytes / 2 - sizeof(PageIndex)>;

  /// Only those words of `page` are read.
  static Bytes pack(uint64_t mac, const Words& words, Bytes page, Room& room);
  /// Empty if it needs more room.
  static Bytes compress(uint64_t mac, PageCodec& codec, Bytes page, Room& room);
  static bool is_compressed(Bytes packed);

  /// Turns a base into its page, and tells whether that has passed its check. Any thread may.
  [[nodiscard]] static bool apply(const Sketcher& sketcher, Bytes packed,
                                  std::span<std::byte, kPageBytes> page, PageWatch& watch);
};

}  // namespace pagelend
