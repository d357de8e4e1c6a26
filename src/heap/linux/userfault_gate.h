#pragma once

#include <immintrin.h>

#include <atomic>
#include <cstdint>

#include "os/cache_line.h"

namespace pagelend::pager {

/// Keeps the calls on one userfaultfd apart from its reads. The kernel refuses a call only while an
/// event is unread, so this refuses it from then until the event has been heard.
class alignas(kCacheLine) UserfaultGate {
 public:
  /// A shard passes only while the userfaultfd is lent.
  enum class Who : uint8_t { loop, shard };

  /// False if it is being read, or has an event that has not been heard.
  [[nodiscard]] bool begin_call(Who who) {
    uint32_t seen = after_read();
    while (admits(seen, who) && !state_.compare_exchange_weak(seen, seen + kOneCall)) continue;
    return admits(seen, who);
  }
  void end_call() { state_ -= kOneCall; }

  /// The same, and also false while a call is under way.
  [[nodiscard]] bool begin_read(Who who) {
    uint32_t seen = state_;
    return seen < kOneCall && admits(seen, who) &&
           state_.compare_exchange_strong(seen, seen | kReading);
  }
  void end_read(bool has_event) { state_ ^= kReading | (has_event ? kUnheard : 0); }
  void heard() { state_ &= ~kUnheard; }

  void set_lent(bool is_lent) { is_lent ? state_ |= kLent : state_ &= ~kLent; }
  bool is_open_to(Who who) const { return admits(state_, who); }
  bool is_being_read() const { return (state_ & kReading) != 0; }
  bool has_unheard() const { return (state_ & kUnheard) != 0; }
  /// Whether an event may have left the kernel, and has not been heard.
  bool may_hide_event() const { return !admits(after_read(), Who::loop); }

 private:
  static constexpr uint32_t kLent = 1;
  static constexpr uint32_t kReading = 2;
  static constexpr uint32_t kUnheard = 4;
  static constexpr uint32_t kOneCall = 8;

  static bool admits(uint32_t state, Who who) {
    return (state & (kReading | kUnheard)) == 0 && (who == Who::loop || (state & kLent) != 0);
  }
  // A read takes a microsecond, unless its thread has lost its core.
  uint32_t after_read() const {
    for (int left = 200; left > 0 && is_being_read(); --left) _mm_pause();
    return state_;
  }

  std::atomic<uint32_t> state_ = 0;
};

}  // namespace pagelend::pager
