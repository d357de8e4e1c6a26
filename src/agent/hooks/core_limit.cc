#include "agent/hooks/core_limit.h"

#include <linux/capability.h>
#include <linux/kcmp.h>
#include <sched.h>
#include <sys/prctl.h>

#include "agent/base/folder.h"
#include "agent/base/proc_file.h"
#include "agent/filter/filters.h"
#include "agent/hooks/grant.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::Core;

constexpr rlim_t kNoCore = 1;

// A forked child inherits these together with the missing pages.
constinit std::atomic<bool> is_withheld = false;
constinit std::atomic<bool> lacks_pages = false;
constinit std::atomic<bool> must_be_undumpable = false;
constinit std::atomic<bool> has_shared_memory = false;
constinit std::atomic<bool> may_trace_all = false;
constinit std::atomic<Core::Sink> sink = Core::Sink::file;
/// It has been made undumpable because it is root's.
constinit std::atomic<bool> is_hidden = false;
constinit std::atomic<bool> wants_to_be_dumpable = true;

/// What a program has chosen. One that starts with a hard limit of one byte sees this default.
struct OwnLimit {
  std::atomic<rlim_t> soft = 0;
  std::atomic<rlim_t> hard = RLIM_INFINITY;
};
constinit OwnLimit programs_limit;
/// The last child that has chosen a limit while it shared this memory.
constinit std::atomic<long> borrower = 0;
constinit OwnLimit borrowers_limit;

// Only root can raise a hard limit, and being undumpable shuts out none of root's debuggers. In a
// container root may lack that right, and then counts as a user.
bool is_root() { return may_trace_all && sys(SYS_geteuid) == 0; }

long change_limit(const rlimit* limit, rlimit* before = nullptr) {
  return pass_filter(SYS_prlimit64, 0, RLIMIT_CORE, reinterpret_cast<uintptr_t>(limit),
                     reinterpret_cast<uintptr_t>(before));
}

// The program's own filter may refuse the call.
rlimit real_limit() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  change_limit(nullptr, &limit);
  return limit;
}

bool is_capped(rlimit real) { return real.rlim_cur == kNoCore && real.rlim_max == kNoCore; }

rlimit as_program_sees(rlimit real) {
  if (is_capped(real) || (is_withheld && real.rlim_cur == kNoCore)) {
    const bool is_borrower = borrower != 0 && borrower == sys(SYS_getpid);
    const OwnLimit& own = is_borrower ? borrowers_limit : programs_limit;
    return {own.soft, own.hard};
  }
  return real.rlim_cur == 0 && real.rlim_max == kNoCore ? rlimit{} : real;
}

void remember(OwnLimit& own, rlimit limit) {
  own.soft = limit.rlim_cur;
  own.hard = limit.rlim_max;
}

bool stops_core(rlim_t soft_limit) {
  if (sink == Core::Sink::file) return soft_limit < kOsPageBytes;
  return sink == Core::Sink::pipe && soft_limit == kNoCore;
}

void learn_sink() {
  if (process->control != nullptr) sink = process->control->core.sink.load();
}

void tell_node() {
  if (process->control == nullptr || !is_withheld) return;
  const bool is_wanted = programs_limit.soft >= kOsPageBytes && wants_to_be_dumpable;
  const Core::State otherwise = lacks_pages ? Core::State::unwanted : Core::State::ordinary;
  process->control->core.state = is_wanted ? Core::State::withheld : otherwise;
}

// A hard limit of 0 stops no pipe, and would forbid the one byte that does.
long set_limit(rlimit own) {
  if (own.rlim_cur > own.rlim_max) return -EINVAL;
  const rlimit before = real_limit();
  const bool caps = is_capped(before) || (lacks_pages && !is_root());
  if (caps && own.rlim_max > as_program_sees(before).rlim_max) return -EPERM;
  rlimit real{is_withheld || caps ? kNoCore : own.rlim_cur, caps ? kNoCore : own.rlim_max};
  if (sink == Core::Sink::pipe || is_withheld) real.rlim_max = std::max(real.rlim_max, kNoCore);
  long result = change_limit(&real);
  if (failed(result) && own.rlim_max == 0) result = change_limit(&own);
  if (failed(result) || (!is_withheld && !is_capped(real))) return result;
  const bool borrows = borrows_memory();
  if (borrows) borrower = sys(SYS_getpid);
  remember(borrows ? borrowers_limit : programs_limit, own);
  return result;
}

bool has_this_memory(int pid) { return sys(SYS_kcmp, sys(SYS_gettid), pid, KCMP_VM, 0, 0) == 0; }

// A process with this memory has the same holes, and a limit of its own. False if it can still
// dump.
bool limit_if_sharer(int pid) {
  if (!has_this_memory(pid)) return true;
  rlimit limit{};
  long result = sys(SYS_prlimit64, pid, RLIMIT_CORE, nullptr, &limit);
  limit.rlim_cur = limit.rlim_max = std::min(kNoCore, limit.rlim_max);
  if (!failed(result)) result = sys(SYS_prlimit64, pid, RLIMIT_CORE, &limit, nullptr);
  return result == -ESRCH || (!failed(result) && stops_core(limit.rlim_cur));
}

// False if one may have been missed.
bool limit_sharers() {
  const long self = sys(SYS_getpid);
  bool sees_self = false;
  bool has_failed = false;
  for_each_number("/proc", [&](long /*folder*/, const char* /*name*/, int pid) {
    sees_self |= pid == self && has_this_memory(pid);
    has_failed |= pid != self && !limit_if_sharer(pid);
  });
  return sees_self && !has_failed;
}

/// The numbers with which one of a thread's files begins, until `visit` gives false.
void read_numbers(int thread, std::string_view name, const auto& visit) {
  char path[64] = "/proc/self/task/";
  std::ranges::copy(name, std::to_chars(path + std::strlen(path), std::end(path), thread).ptr);
  const ProcFile file(path);
  char room[128];
  int number = 0;
  for (size_t position = 0;;) {
    const std::span text = file.read(std::span<char>(room), position);
    if (text.empty()) return;
    position += text.size();
    for (const char letter : text) {
      if ('0' <= letter && letter <= '9') {
        number = 10 * number + (letter - '0');
      } else if (!visit(std::exchange(number, 0))) {
        return;
      }
    }
  }
}

// Such a child passes no hook as it is made, but its parent's thread stays in the call. No other
// process is asked about: kcmp waits for one that hangs in exec, and a filter may forbid it.
void limit_children_of_vfork() {
  for_each_number("/proc/self/task", [](long /*folder*/, const char* /*name*/, int thread) {
    int call = 0;
    read_numbers(thread, "/syscall", [&](int first) {
      call = first;
      return false;
    });
    if (call != SYS_vfork && call != SYS_clone && call != SYS_clone3) return;
    read_numbers(thread, "/children", [](int child) {
      limit_if_sharer(child);
      return true;
    });
  });
}

// Any other soft limit than ours is the program's latest choice. Root may have become a user.
void enforce(rlimit real) {
  if (real.rlim_cur != kNoCore || (lacks_pages && !is_capped(real) && !is_root())) {
    if (real.rlim_cur != kNoCore) remember(programs_limit, as_program_sees(real));
    set_limit({programs_limit.soft, programs_limit.hard});
    real = real_limit();
  }
  if (!stops_core(real.rlim_cur)) must_be_undumpable = true;
  if (must_be_undumpable) sys(SYS_prctl, PR_SET_DUMPABLE, 0);
  if (sink == Core::Sink::pipe && lacks_pages && is_capped(real)) keep_core_limit();
  tell_node();
}

// The flag belongs to the memory, so it also covers each process that shares that.
void hide_if_root() {
  may_trace_all = sys(SYS_geteuid) == 0 && sys(SYS_prctl, PR_CAPBSET_READ, CAP_SYS_PTRACE) == 1;
  if (!is_root()) return;
  if (!must_be_undumpable) wants_to_be_dumpable = sys(SYS_prctl, PR_GET_DUMPABLE) == 1;
  is_hidden = !failed(sys(SYS_prctl, PR_SET_DUMPABLE, 0));
}

// A filter of the program's own may kill it for our calls, so those wait until a page is missing.
bool may_enforce() { return lacks_pages || may_open_files(); }

// A thread that is inside exec may have put the program's limit back, for the next program.
void renew() {
  if (!may_enforce()) return;
  learn_sink();
  if (process->control == nullptr || process->control->execs == 0) enforce(real_limit());
}

bool is_own_thread(int pid) {
  const long self = sys(SYS_getpid);
  return pid == 0 || pid == self || sys(SYS_tgkill, self, pid, 0) == 0;
}

}  // namespace

// The kernel refuses this call if another task has the memory, and otherwise does nothing.
void look_for_sharers() {
  if (!is_withheld && may_open_files() && sys(SYS_unshare, CLONE_VM) == -EINVAL)
    has_shared_memory = true;
}

void withhold_core_at_attaching() {
  if (!may_enforce() || is_withheld.exchange(true)) return review_core_limit();
  learn_sink();
  const rlimit real = real_limit();
  if (!is_capped(real)) programs_limit.hard = real.rlim_max;
  enforce(real);
}

void withhold_core() {
  is_withheld = true;
  if (lacks_pages.exchange(true)) return renew();
  learn_sink();
  hide_if_root();
  if (!is_hidden && (has_shared_memory || borrows_memory()) && !limit_sharers())
    must_be_undumpable = true;
  const rlimit real = real_limit();
  enforce(real);
  // Any later child inherits the limit.
  if (!is_hidden && real.rlim_max > kNoCore && may_open_files()) limit_children_of_vfork();
}

void withhold_core(const Session& /*session*/) {
  if (lacks_pages) return;
  between_evictions([] {
    withhold_core();
    return 0;
  });
}

void inherit_core_limit() {
  if (!lacks_pages) return;
  if (is_hidden && is_root()) sys(SYS_prctl, PR_SET_DUMPABLE, 0);
  enforce(real_limit());
}

void review_core_limit() {
  if (!is_withheld) return;
  tell_node();
  const std::unique_lock lock(process->layout, std::try_to_lock);
  if (lock) renew();
}

void before_sharing_memory() { has_shared_memory = true; }

// A signal that comes during exec can find the old memory, so that must be whole or undumpable.
void release_core_limit() {
  if (!is_withheld) return;
  rlimit limit = real_limit();
  const rlimit own = as_program_sees(limit);
  if (limit.rlim_cur != kNoCore || (is_capped(limit) && (lacks_pages || own.rlim_max > kNoCore)))
    return;
  if (lacks_pages && sys(SYS_prctl, PR_GET_DUMPABLE) != 0) return;
  limit.rlim_cur = own.rlim_cur;
  change_limit(&limit);
}

void reclaim_core_limit() {
  if (!is_withheld) return;
  const rlimit limit{kNoCore, real_limit().rlim_max};
  change_limit(&limit);
}

long on_core_limit(int pid, const rlimit* limit, rlimit* before) {
  if (limit != nullptr && !(is_readable(&limit->rlim_cur) && is_readable(&limit->rlim_max)))
    return -EFAULT;
  const rlimit wanted = limit != nullptr ? *limit : rlimit{};
  if (!is_own_thread(pid)) return sys(SYS_prlimit64, pid, RLIMIT_CORE, limit, before);
  if (before != nullptr) {
    if (const long result = change_limit(nullptr, before); failed(result)) return result;
    *before = as_program_sees(*before);
  }
  if (limit == nullptr) return 0;
  const SignalsBlocked signals;
  return between_evictions([wanted] {
    learn_sink();
    const long result = set_limit(wanted);
    tell_node();
    return result;
  });
}

long on_set_dumpable(long value) {
  if (value != 0 && value != 1) return -EINVAL;
  const SignalsBlocked signals;
  return between_evictions([value] {
    if (lacks_pages) enforce(real_limit());
    is_hidden = lacks_pages && is_root();
    const long result =
        sys(SYS_prctl, PR_SET_DUMPABLE, must_be_undumpable || is_hidden ? 0 : value);
    if (!failed(result)) wants_to_be_dumpable = value == 1;
    tell_node();
    return result;
  });
}

long on_get_dumpable() {
  if (is_hidden && is_root()) return wants_to_be_dumpable ? 1 : 0;
  return sys(SYS_prctl, PR_GET_DUMPABLE);
}

}  // namespace pagelend::agent
