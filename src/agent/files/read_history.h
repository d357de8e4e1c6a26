#pragma once

// Times cannot tell a write from `touch`. But if a new version of a file has all the bytes that the
// program has read of it, the program has seen that version alone, and may go on with it.

#include <cstddef>
#include <cstdint>
#include <span>

namespace pagelend::agent {

inline uint64_t mixed(uint64_t digest, uint64_t word) {
  const auto product = __uint128_t{digest ^ word} * 0x9e3779b97f4a7c15U;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64U);
}

/// That of a range of a file is the sum of its parts', however it is divided. It finds accidents,
/// and not forgeries.
using Digest = __uint128_t;
Digest digest_of(std::span<const std::byte> bytes, uint64_t offset);

/// Which ranges of an open file the program has read, and the sum of their digests. All of a
/// process's histories share room for 16,383 ranges. One thread at a time may use each.
class ReadHistory {
 public:
  void add(uint64_t start, uint64_t end, Digest digest);
  void clear();

  /// Whether `digest_of_range(start, end)` finds the same bytes. False if there has been no room.
  template <class DigestOfRange>
  bool matches(DigestOfRange digest_of_range) const {
    if (has_gaps_) return false;
    Digest sum = 0;
    for (const Run* run = at(newest_); run != nullptr; run = at(run->next))
      sum += digest_of_range(run->start, run->end);
    return sum == sum_;
  }

  /// For a forked child. It gives up a history that another thread may have been changing.
  void inherit(bool was_in_use);

 private:
  struct Run {
    uint64_t start : 48;
    uint64_t next : 16;
    uint64_t end;
  };

  /// Null for 0.
  static Run* at(uint16_t number);
  static uint16_t take_run();
  /// Gives the next.
  static uint16_t free_run(uint16_t number);

  Digest sum_ = 0;
  uint16_t newest_ = 0;
  bool has_gaps_ = false;
};

}  // namespace pagelend::agent
