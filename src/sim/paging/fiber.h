#pragma once

#include <ucontext.h>

#include <array>
#include <functional>
#include <memory>
#include <utility>

namespace pagelend::sim {

/// Runs the daemon's code for one of its other threads, on a stack of its own. So that thread can
/// lose its core at any call that reaches a fake.
class Fiber {
 public:
  /// `pauses` decides at each such call.
  Fiber(std::function<void()> work, std::function<bool(double risk)> pauses)
      : work_(std::move(work)), pauses_(std::move(pauses)) {
    getcontext(&inside_);
    inside_.uc_stack = {.ss_sp = stack_->data(), .ss_size = stack_->size()};
    makecontext(&inside_, &Fiber::main, 0);
  }
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber() = default;

  /// Begins the work anew, unless it has paused. True if it has now been done.
  bool run() {
    running = this;
    swapcontext(&outside_, &inside_);
    running = nullptr;
    return !is_paused_;
  }

  bool is_paused() const { return is_paused_; }
  void finish() {
    while (is_paused_) run();
  }

  static bool is_running() { return running != nullptr; }
  /// It does nothing outside a fiber. A long pause is `risk` times as likely as elsewhere.
  static void may_pause(double risk = 1) {
    if (is_running() && running->pauses_(risk)) running->leave(true);
  }

 private:
  using Stack = std::array<std::byte, size_t{256} << 10U>;

  static void main() {
    for (;; running->leave(false)) running->work_();
  }
  void leave(bool is_paused) {
    is_paused_ = is_paused;
    swapcontext(&inside_, &outside_);
  }

  static inline thread_local Fiber* running = nullptr;
  std::function<void()> work_;
  std::function<bool(double risk)> pauses_;
  std::unique_ptr<Stack> stack_ = std::make_unique_for_overwrite<Stack>();
  ucontext_t inside_{};
  ucontext_t outside_{};
  bool is_paused_ = false;
};

}  // namespace pagelend::sim
