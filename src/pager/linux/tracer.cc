#include "pager/linux/tracer.h"

#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>
#include <functional>

#include "agent/stopped_call.h"
#include "pager/linux/proc_threads.h"

namespace pagelend::pager {
namespace {

/// A thread that has run this long without stopping is retrying a fault inside a system call. One
/// that changes a mapping has taken the kernel's lock by then, and its event shows.
constexpr Duration kEnoughRunning = 10ms;
/// The kernel's ERESTARTNOHAND: the call starts again, unless a signal's handler runs first.
constexpr long kRestartUnlessHandled = 514;
constexpr size_t kSystemCallBytes = 2;
/// A thread that shows no tracer may have had one a moment ago.
constexpr int kMaxRefusals = 8;

std::vector<pid_t> sharers_of(const ProcessHandle& process) {
  return process.look(std::bind_front(memory_sharers, process.pid()));
}

bool sleeps_harmlessly(pid_t thread, const ProcessHandle& process) {
  const std::optional<long> call = sleeping_call(thread);
  if (!call) return false;
  // It may be about to make a thread, unless it waits for a child of vfork, which is held too.
  if (call == SYS_clone || call == SYS_clone3 || call == SYS_vfork)
    return !sharers_of(process).empty();
  return call != SYS_mmap && call != SYS_munmap && call != SYS_mremap && call != SYS_shmat;
}

std::string path_of(pid_t thread, int file) {
  std::error_code closed;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", thread, file), closed);
}

// Other files may rightly give less than was asked for, and a pipe may take less from sendfile.
bool may_be_cut_short(pid_t thread, const user_regs_struct& registers) {
  const auto call = static_cast<long>(registers.orig_rax);
  if (static_cast<long>(registers.rax) <= 0) return false;
  const auto file = static_cast<int>(registers.rdi);
  if (call == SYS_read || call == SYS_readv) {
    const std::string path = path_of(thread, file);
    return path == "/dev/zero" || path == "/dev/urandom" || path == "/dev/random";
  }
  if (call == SYS_sendfile) return path_of(thread, file).starts_with("socket:");
  return job::shape_of(call).data != job::CallShape::Data::none;
}

// The program must not see that the stop has ended its call. See agent/stopped_call.h.
void mend_call(pid_t thread, user_regs_struct registers, uintptr_t finisher) {
  const auto call = static_cast<long>(registers.orig_rax);
  if (call < 0 || call == SYS_close || registers.rcx != registers.rip) return;
  const bool has_failed = static_cast<long>(registers.rax) == -EINTR;
  const bool has_rest = has_failed ? job::shape_of(call).timeout != job::CallShape::Timeout::none
                                   : may_be_cut_short(thread, registers);
  if (has_rest && finisher != 0) {
    registers.r11 = has_failed ? 0 : registers.rax;
    registers.rip = finisher + kSystemCallBytes;
  } else if (!has_failed || call == SYS_connect) {
    return;
  }
  registers.rax = -kRestartUnlessHandled;
  ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

// A thread may have stopped on its way to a signal, which it must still get.
void resume(__ptrace_request how, pid_t thread) {
  siginfo_t stop{};
  ptrace(PTRACE_GETSIGINFO, thread, nullptr, &stop);
  const bool is_trap = stop.si_code > 0 && stop.si_code >> 8 == PTRACE_EVENT_STOP;
  ptrace(how, thread, nullptr, long{is_trap ? 0 : stop.si_signo});
}

}  // namespace

// A thread that was still running may have made another, so the last search must find none.
std::optional<Grip> Tracer::try_to_hold(uintptr_t finisher) {
  finisher_ = finisher;
  for (size_t known = SIZE_MAX; std::exchange(known, seized_.size()) != seized_.size();) {
    notice_stops();
    const auto is_still = [this](const auto& each) {
      return this->is_still(each.first, each.second);
    };
    if (!std::ranges::all_of(seized_, is_still)) return std::nullopt;
    if (!process_.look_inside([](pid_t /*thread*/) { return true; })) return Grip::none;
    if (!seize_all(process_.pid())) return std::nullopt;
    if (!std::ranges::all_of(sharers_of(process_), std::bind_front(&Tracer::seize_all, this)))
      return std::nullopt;
  }
  return grip_;
}

// The kernel reports a stop of the process only once all its threads have joined it. One that is
// resumed with another interruption pending does so, and is held again before it runs any code.
void Tracer::keep_holding() {
  notice_stops();
  if (!is_stopped(process_.witness())) return;
  for (auto& [id, thread] : seized_) {
    if (!std::exchange(thread.has_stopped, false)) continue;
    ptrace(PTRACE_INTERRUPT, id, nullptr, nullptr);
    resume(PTRACE_CONT, id);
  }
}

bool Tracer::try_to_let_go() {
  grip_ = Grip::firm;
  refusals_ = 0;
  notice_stops();
  const std::scoped_lock lock(mutex_);
  std::erase_if(seized_, [](const auto& each) {
    if (each.second.has_stopped) resume(PTRACE_DETACH, each.first);
    return each.second.has_stopped;
  });
  return std::ranges::all_of(seized_, [](const auto& each) { return has_exited(each.first); });
}

void Tracer::reap() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, thread] : seized_) {
    siginfo_t unused{};
    if (has_exited(id)) waitid(P_PID, id, &unused, WEXITED | WNOHANG | __WALL);
  }
}

// Without kcmp the process's own threads still count.
bool Tracer::has_our_memory(pid_t thread) const {
  return access(fmt::format("/proc/{}/task/{}", process_.pid(), thread).c_str(), F_OK) == 0 ||
         process_.look(std::bind_front(share_memory, thread));
}

void Tracer::notice_stops() {
  for (auto& [id, thread] : seized_) {
    user_regs_struct registers{};
    if (thread.has_stopped || ptrace(PTRACE_GETREGS, id, nullptr, &registers) != 0) continue;
    // A child of vfork may have started another program since it was found.
    mend_call(id, registers, has_our_memory(id) ? finisher_ : 0);
    thread.has_stopped = true;
  }
}

// A thread that is inside another call stops before it runs the program's code again.
bool Tracer::is_still(pid_t id, const Thread& thread) const {
  return thread.has_stopped || has_exited(id) || sleeps_harmlessly(id, process_) ||
         stat_of_thread(id).running_time > thread.ran + kEnoughRunning;
}

// The agent's descriptors are its own, but for a thread that works for it while it is traced.
bool Tracer::seize_all(pid_t process) {
  return std::ranges::all_of(threads_of(process), [this](pid_t thread) {
    return thread == process_.witness() || seized_.contains(thread) ||
           share_descriptors(process_.witness(), thread) || seize(thread);
  });
}

// Its id stays its own while it is traced, and only the interruption does anything to it.
bool Tracer::seize(pid_t thread) {
  const bool is_seized = ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0;
  // Such a child is left in peace, and is let go when the tracing thread ends.
  if (is_seized && !has_exited(thread) && !has_our_memory(thread)) return true;
  const bool may_stop = is_seized && process_.may_enter(thread);
  const ProcessStat stat = stat_of_thread(thread);
  if (may_stop) ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  if (may_stop || (is_seized && stat.is_exiting())) {
    const std::scoped_lock lock(mutex_);
    seized_.emplace(thread, Thread{stat.running_time});
  }
  if (may_stop || stat.is_exiting()) return true;
  const bool has_other = has_foreign_tracer(thread);
  if (!is_seized && !has_other && (tracer_of(thread) != 0 || ++refusals_ < kMaxRefusals))
    return false;
  grip_ = std::min(grip_, has_other ? Grip::loose : Grip::none);
  return true;
}

}  // namespace pagelend::pager
