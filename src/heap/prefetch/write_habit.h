#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace pagelend::pager {

/// Learns whether a process writes to a page soon after it has missed it on a read, as a database
/// does that counts references in each page. Such pages should arrive writable, which saves a
/// fault.
class WriteHabit {
 public:
  /// Call it for each miss on a read. Some pages always arrive protected, or nothing could be
  /// learnt.
  bool expects_write(uintptr_t page) {
    if (written_ > kLeastWritten && ++expected_ % kTrialPeriod != 0) return true;
    try_out(page);
    return false;
  }

  /// For shards, which decide by themselves: one page in this many is to arrive protected.
  uint32_t trial_period() const { return written_ > kLeastWritten ? kTrialPeriod : 1; }
  /// Call it for each of those. They come so quickly that a trial of all would end before the
  /// write.
  void arrives_protected(uintptr_t page) {
    if (written_ > kLeastWritten || ++expected_ % kTrialPeriod == 0) try_out(page);
  }

  /// Call it for each first write to a protected page.
  void wrote(uintptr_t page) {
    auto* trial = std::ranges::find(trials_, page, &Trial::page);
    if (trial != trials_.end()) trial->written = true;
  }

 private:
  /// A wrong guess costs a write to the disk and a lender.
  static constexpr double kLeastWritten = 0.7;
  static constexpr uint32_t kTrialPeriod = 16;
  static constexpr int kMemory = 16;

  struct Trial {
    uintptr_t page = 0;
    bool written = false;
  };

  void try_out(uintptr_t page) {
    Trial& trial = trials_[next_++ % trials_.size()];
    written_ += ((trial.written ? 1 : 0) - written_) / kMemory;
    trial = {.page = page};
  }

  std::array<Trial, 16> trials_{};
  uint32_t next_ = 0;
  uint32_t expected_ = 0;
  double written_ = 0;
};

}  // namespace pagelend::pager
