#include "pager/linux/thread_hold.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>

#include <algorithm>
#include <condition_variable>
#include <map>

#include "pager/linux/proc_threads.h"

namespace pagelend::pager {
namespace {

constexpr Duration kLookInterval = 100us;
/// The tracer of an earlier hold may still be on its way out.
constexpr Duration kMaxOtherTracer = 2s;
/// A thread that has run this long without stopping is retrying a fault inside a system call. One
/// that changes a mapping has taken the kernel's lock by then, and its event shows.
constexpr Duration kEnoughRunning = 10ms;
/// The kernel's ERESTARTNOHAND: the call starts again, unless a signal's handler runs first.
constexpr long kRestartUnlessHandled = 514;

bool sleeps_harmlessly(pid_t thread, bool has_sibling) {
  const std::optional<long> call = sleeping_call(thread);
  if (!call) return false;
  // It may be about to make a thread, unless it waits for a child of vfork, which is held too.
  if (call == SYS_clone || call == SYS_clone3 || call == SYS_vfork) return has_sibling;
  return call != SYS_mmap && call != SYS_munmap && call != SYS_mremap && call != SYS_shmat;
}

// The stop makes epoll_wait and a few others fail with EINTR, which the program need not see.
bool has_stopped(pid_t thread) {
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread, nullptr, &registers) != 0) return false;
  const auto call = static_cast<long>(registers.orig_rax);
  if (call >= 0 && call != SYS_close && call != SYS_connect &&
      static_cast<long>(registers.rax) == -EINTR) {
    ptrace(PTRACE_POKEUSER, thread, offsetof(user_regs_struct, rax), -kRestartUnlessHandled);
  }
  return true;
}

class Tracer {
 public:
  Tracer(pid_t process, pid_t spared) : process_(process), spared_(spared) {}

  /// False if a thread cannot be traced, or the hold is no longer wanted.
  bool hold(const std::stop_token& stop) {
    // A thread that was still running may have made another, so the last search must find none.
    for (size_t known = SIZE_MAX; std::exchange(known, seized_.size()) != seized_.size();) {
      while (!are_still()) {
        if (stop.stop_requested()) return false;
        std::this_thread::sleep_for(kLookInterval);
      }
      if (!seize_all()) return false;
    }
    return true;
  }

 private:
  bool seize_all() {
    for (const pid_t thread : threads_of(process_)) {
      if (own_id_of(thread) == spared_) agent_ = thread;
      if (thread != agent_ && !seize(thread)) return false;
    }
    for (const pid_t other : memory_sharers(process_, agent_)) {
      has_sibling_ = true;
      if (!std::ranges::all_of(threads_of(other), std::bind_front(&Tracer::seize, this))) {
        return false;
      }
    }
    return true;
  }

  bool seize(pid_t thread) {
    if (seized_.contains(thread)) return true;
    for (int tries = 1; ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0; ++tries) {
      if (has_exited(thread)) return true;
      if (tries * kLookInterval > kMaxOtherTracer) return false;
      std::this_thread::sleep_for(kLookInterval);
    }
    ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
    seized_.emplace(thread, stat_of_thread(thread).running_time);
    return true;
  }

  // A thread that is inside another call stops before it runs the program's code again.
  bool are_still() {
    return std::ranges::all_of(seized_, [this](const auto& seized) {
      const auto [thread, ran] = seized;
      return has_stopped(thread) || has_exited(thread) || sleeps_harmlessly(thread, has_sibling_) ||
             stat_of_thread(thread).running_time > ran + kEnoughRunning;
    });
  }

  pid_t process_;
  pid_t spared_;
  pid_t agent_ = 0;
  bool has_sibling_ = false;
  /// Each with how long it had run by then.
  std::map<pid_t, Duration> seized_;
};

}  // namespace

ThreadHold::ThreadHold(EventLoop& loop, BlockingPool& blocking, const ucred& process, pid_t spared,
                       std::function<void(bool held)> done) {
  const auto trace = [&loop, pid = process.pid, spared,
                      done = lifetime_.guard(std::move(done))](const std::stop_token& stop) {
    loop.post([done, held = Tracer(pid, spared).hold(stop)]() mutable { done(held); });
    std::mutex unused;
    std::unique_lock lock(unused);
    std::condition_variable_any().wait(lock, stop, [] { return false; });
  };
  tracer_ = blocking.keep(process.uid, std::jthread(trace));
}

}  // namespace pagelend::pager
