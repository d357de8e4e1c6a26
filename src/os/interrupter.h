#pragma once

#include <chrono>
#include <ctime>

namespace pagelend {

/// Interrupts the thread that made it again and again, with SIGURG. A user who shares a
/// descriptor with the daemon could otherwise make a read or a close of one wait for ever.
class Interrupter {
 public:
  /// `period` is under a second.
  explicit Interrupter(std::chrono::nanoseconds period);
  Interrupter(const Interrupter&) = delete;
  Interrupter& operator=(const Interrupter&) = delete;
  ~Interrupter() { timer_delete(timer_); }

  void set_running(bool running);

 private:
  std::chrono::nanoseconds period_;
  timer_t timer_{};
  bool running_ = false;
};

}  // namespace pagelend
