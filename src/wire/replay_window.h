#pragma once

#include <bitset>
#include <cstdint>

namespace pagelend {

/// Admits each of one sender's sequence numbers at most once. One that kWidth later ones have
/// overtaken counts as lost.
class ReplayWindow {
 public:
  static constexpr size_t kWidth = 512;

  ReplayWindow() = default;
  /// It admits nothing up to that number.
  explicit ReplayWindow(uint64_t highest) : highest_(highest) { seen_.set(); }

  uint64_t highest() const { return highest_; }

  [[nodiscard]] bool admit(uint64_t sequence) {
    if (sequence > highest_) {
      seen_ <<= sequence - highest_;
      highest_ = sequence;
    }
    const uint64_t behind = highest_ - sequence;
    if (behind >= kWidth || seen_[behind]) return false;
    seen_[behind] = true;
    return true;
  }

 private:
  uint64_t highest_ = 0;
  std::bitset<kWidth> seen_;
};

}  // namespace pagelend
