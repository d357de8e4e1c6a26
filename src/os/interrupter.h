#pragma once

#include <ctime>

namespace pagelend {

/// Interrupts the thread that made it ten times a second, with SIGURG. A user who shares a
/// descriptor with the daemon could otherwise make a read or a close of one wait for ever.
class Interrupter {
 public:
  Interrupter();
  Interrupter(const Interrupter&) = delete;
  Interrupter& operator=(const Interrupter&) = delete;
  ~Interrupter() { timer_delete(timer_); }

  void set_running(bool running);

 private:
  timer_t timer_{};
  bool running_ = false;
};

}  // namespace pagelend
