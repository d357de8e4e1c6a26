#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "os/process_handle.h"

namespace pagelend::pager {

/// How well the threads that share a process's memory are held.
enum class Grip : uint8_t {
  /// The node may not trace them.
  none,
  /// Some have another tracer, such as strace, and may run.
  loose,
  firm,
};

/// The ptrace calls on the threads that share one process's memory, but for the handle's witness.
/// The kernel takes them from one thread only, and lets the threads go when that ends.
class Tracer {
 public:
  explicit Tracer(ProcessHandle process) : process_(std::move(process)) {}

  /// Call it again and again, until it gives a result. No thread can then change a mapping.
  /// `finisher` is where the agent finishes stopped calls, or 0.
  std::optional<Grip> try_to_hold(uintptr_t finisher);
  /// Call it now and then while they are held.
  void keep_holding();
  /// A thread that has yet to stop stays in hand, since its call must be mended when it does. True
  /// once there is none.
  bool try_to_let_go();
  /// A dead thread waits for its tracer, and an exec for that thread, and a tracer that seizes
  /// another thread for the exec. So any thread of the daemon may call this.
  void reap();

 private:
  struct Thread {
    /// How long it had run when it was seized.
    Duration ran{};
    bool has_stopped = false;
  };

  bool has_our_memory(pid_t thread) const;
  void notice_stops();
  bool is_still(pid_t id, const Thread& thread) const;
  /// False if one must be tried again.
  bool seize_all(pid_t process);
  bool seize(pid_t thread);

  ProcessHandle process_;
  uintptr_t finisher_ = 0;
  /// Only the tracing thread changes it, and then holds the mutex.
  std::map<pid_t, Thread> seized_;
  std::mutex mutex_;
  /// These are of the present hold.
  Grip grip_ = Grip::firm;
  int refusals_ = 0;
};

}  // namespace pagelend::pager
