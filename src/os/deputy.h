#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "core/base/types.h"

namespace pagelend {

/// A second thread for the loop's system calls that wake somebody. In a virtual machine each costs
/// its caller up to 8 µs, which is as much as all the rest of a fault.
///
/// Waking the deputy would cost the same, so it polls. It is on duty only while such calls take a
/// large part of a core, and no other work wants its own. All methods are for the loop's thread.
class Deputy {
 public:
  /// Runs on either thread, soon, and in no fixed order. It owns all that it touches.
  using Task = std::function<void()>;

  Deputy() = default;
  Deputy(const Deputy&) = delete;
  Deputy& operator=(const Deputy&) = delete;
  ~Deputy();

  bool on_duty() const { return duty_.load(std::memory_order_relaxed) == Duty::on; }
  /// Runs the task at once unless the deputy is on duty. If that is behind, the loop runs the task
  /// that has waited longest.
  void delegate(Task task);
  /// Runs a task that still waits. False if there is none.
  bool help();
  /// Runs all of them. The deputy may go off duty at any time, so the loop does this before it
  /// sleeps.
  void finish();

 private:
  enum class Duty : uint8_t { off, on, dismissed };

  /// The part of its time that one thread spends on tasks.
  class Workload {
   public:
    explicit Workload(Time since = {}) : since_(since) {}
    void add(Duration work) { worked_ += work; }
    /// The part since the last answer, if that was long enough ago to tell.
    std::optional<double> review(Time now);

   private:
    Time since_;
    Duration worked_{};
  };

  /// The loop fills and empties it, since freeing on another thread would contend for the heap.
  struct alignas(64) Slot {
    enum class State : uint8_t { free, waiting, taken };

    /// False if no task waits here.
    bool try_to_run();

    std::atomic<State> state = State::free;
    Task task;
  };

  bool run_next(size_t& cursor);
  void work();

  static constexpr size_t kSlots = 8;

  std::array<Slot, kSlots> slots_;
  alignas(64) std::atomic<Duty> duty_ = Duty::off;
  size_t next_slot_ = 0;
  /// No slot holds a task.
  bool all_finished_ = true;
  Workload alone_;
  std::jthread thread_;
};

}  // namespace pagelend
