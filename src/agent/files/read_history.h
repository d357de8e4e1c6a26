#pragma once

// Times cannot tell a write from `touch`. But if a new version of a file has all the bytes that the
// program has read of it, the program has seen that version alone, and may go on with it.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace pagelend::agent {

inline uint64_t mixed(uint64_t digest, uint64_t word) {
  const auto product = __uint128_t{digest ^ word} * 0x9e3779b97f4a7c15U;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64U);
}

/// Gives new memory, or a negative errno.
long map_far_away(size_t bytes, int sharing);

/// That of a range of a file is the sum of its parts', however it is divided. It finds accidents,
/// and not forgeries.
using Digest = __uint128_t;
Digest digest_of(std::span<const std::byte> bytes, uint64_t offset);

/// Which parts of an open file the program has read, and the sum of their digests. All of a
/// process's histories share room for 16,383 ranges. Beyond those, each has a bit for every block
/// of its file. One thread at a time may use each.
class ReadHistory {
 public:
  static constexpr uint64_t kBlockBytes = 4096;

  /// False if there is no room for the range. The caller then adds the blocks that it touches.
  bool add(uint64_t start, uint64_t end, Digest digest);
  /// It has all from `start` up to the place that this gives, and perhaps more.
  uint64_t end_of_known(uint64_t start, uint64_t end) const;
  bool lacks_block(uint64_t block, uint64_t file_bytes);
  /// For one that it lacks.
  void add_block(uint64_t block, Digest digest);
  void clear();

  /// Whether `digest_of_range(start, end)` finds the same bytes. False if memory has been refused.
  template <class DigestOfRange>
  bool matches(DigestOfRange digest_of_range) const {
    if (has_gaps_) return false;
    Digest sum = 0;
    for (const Run* run = at(newest_); run != nullptr; run = at(run->next))
      sum += digest_of_range(run->start, run->end);
    for (uint64_t start = 0; blocks_ != nullptr && start < file_bytes_; start += kBlockBytes) {
      if (has_block(start / kBlockBytes))
        sum += digest_of_range(start, std::min(start + kBlockBytes, file_bytes_));
    }
    return sum == sum_;
  }

  /// For a forked child. It finishes the change that another thread may have been making.
  void inherit();

 private:
  struct Run {
    uint64_t start;
    uint64_t end;
    uint64_t next;
  };

  struct Change {
    /// Null unless it is under way.
    uint64_t* word;
    uint64_t value;
    Digest sum;
  };

  /// Null for 0.
  static Run* at(uint64_t number);
  static uint64_t take_run();
  /// Gives the next.
  static uint64_t free_run(uint64_t number);

  bool has_block(uint64_t block) const { return (blocks_[block / 64] >> block % 64 & 1U) != 0; }
  size_t bytes_of_blocks() const { return (file_bytes_ / kBlockBytes / 64 + 1) * sizeof *blocks_; }
  /// Sets the word and adds the digest, so that a child gets both or neither.
  void change(uint64_t& word, uint64_t value, Digest digest);
  void finish_change();

  Digest sum_ = 0;
  Change change_{};
  uint64_t newest_ = 0;
  uint64_t* blocks_ = nullptr;
  uint64_t file_bytes_ = 0;
  bool has_gaps_ = false;
};

}  // namespace pagelend::agent
