#pragma once

#include <optional>

#include "abi/sketch.h"

namespace pagelend {

inline constexpr size_t kWordBytes = 8;
inline constexpr size_t kWordsInBlock = kBlockBytes / kWordBytes;

inline void bring_into_cache(Bytes bytes) {
  for (size_t at = 0; at < bytes.size(); at += 64) __builtin_prefetch(&bytes[at], 0, 2);
}

/// Some words of a page, by their numbers, in rising order.
class Words {
 public:
  static constexpr size_t kMost = 400;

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
  /// It is higher than all the others.
  void add(size_t word) { numbers_.at(size_++) = static_cast<uint16_t>(word); }

 private:
  uint16_t size_ = 0;
  std::array<uint16_t, kMost> numbers_;
};

/// How a page differs from its base. The next daemon reads the packed form, so that is a part of
/// kept::kFormat: the Check, the Words and the values.
struct Patch {
  struct Check {
    uint64_t mac = 0;
  };
  using Room = std::array<std::byte, sizeof(Check) + sizeof(Words) + Words::kMost * kWordBytes>;

  /// Its values stay where they are.
  static Patch unpack(Bytes packed);
  /// Only those words of `page` are read.
  static Bytes pack(const Check& check, const Words& words, Bytes page, Room& room);

  void write_to(MutableBytes page) const;
  /// A sketch names whole blocks, and sometimes too many. Once the base is at hand, this tells
  /// which of the words are needed.
  Words differing_from(Bytes base) const;

  Check check;
  Words words;
  Bytes values;
};

}  // namespace pagelend
