#pragma once

#include <immintrin.h>

#include <atomic>
#include <cstdint>

namespace pagelend {

/// A lock for readers and writers who hold it for microseconds, and wait for nothing meanwhile.
/// Waking a thread takes longer than that, so a waiter sleeps only if the holder has lost its core.
/// Writers go first.
class BriefLock {
 public:
  void lock() {
    while ((state_.fetch_or(kWriter) & kWriter) != 0) await_none(kWriter);
    await_none(~kWriter);
  }
  void unlock() { leave(kWriter); }

  void lock_shared() {
    while ((state_.fetch_add(1) & kWriter) != 0) {
      leave(1);
      await_none(kWriter);
    }
  }
  void unlock_shared() { leave(1); }

  bool has_writer() const { return (state_ & kWriter) != 0; }

 private:
  static constexpr uint32_t kWriter = 1U << 31U;
  /// Some tens of microseconds.
  static constexpr int kMostSpins = 1500;

  void await_none(uint32_t bits) {
    for (int spins = 0; spins < kMostSpins; ++spins) {
      if ((state_ & bits) == 0) return;
      _mm_pause();
    }
    ++sleepers_;
    for (uint32_t seen = state_; (seen & bits) != 0; seen = state_) state_.wait(seen);
    --sleepers_;
  }
  void leave(uint32_t part) {
    state_ -= part;
    if (sleepers_ > 0) state_.notify_all();
  }

  std::atomic<uint32_t> state_ = 0;
  std::atomic<uint32_t> sleepers_ = 0;
};

}  // namespace pagelend
