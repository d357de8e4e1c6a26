#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace pagelend::ahead {

/// How much fuel phantoms burn before each miss. Most programs look their data up and then compute,
/// so after a long stretch without a miss, the rest of an item is seldom worth running.
class Stretches {
 public:
  /// For the misses of items that are run to their ends.
  void add(int64_t fuel) {
    ++counts_.at(std::min<size_t>(std::bit_width(static_cast<uint64_t>(fuel)), counts_.size() - 1));
    if (++misses_ % kMissesForReview == 0) review();
  }
  /// Hardly a miss comes after a longer one.
  int64_t longest() const { return longest_; }

 private:
  static constexpr uint32_t kMissesForReview = 512;
  /// Each miss that is given up may have others behind it.
  static constexpr uint32_t kMissesForLate = 100;
  /// So little costs about as much as a phantom's start.
  static constexpr size_t kLeastBits = 11;

  void review() {
    uint32_t all = 0;
    for (const uint32_t count : counts_) all += count;
    size_t bits = counts_.size() - 1;
    for (uint32_t late = counts_.back(); bits > kLeastBits && late * kMissesForLate <= all;)
      late += counts_.at(--bits);
    longest_ = int64_t{1} << bits;
    for (uint32_t& count : counts_) count -= (count + misses_ / kMissesForReview % 16) / 16;
  }

  /// By the bits of their fuel. They fade.
  std::array<uint32_t, 32> counts_{};
  uint32_t misses_ = 0;
  int64_t longest_ = INT32_MAX;
};

}  // namespace pagelend::ahead
