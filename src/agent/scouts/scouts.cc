#include "agent/scouts/scouts.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "abi/late_heir.h"
#include "agent/attaching/launchers.h"
#include "agent/base/clock.h"
#include "agent/base/libraries.h"
#include "agent/files/raw_reads.h"
#include "agent/filter/filters.h"
#include "agent/hooks/grant.h"
#include "agent/process.h"
#include "agent/scouts/tripwire.h"

namespace pagelend::agent {
namespace {

using job::Kind;

constexpr timespec kRest{.tv_nsec = 500'000};

/// A forked child inherits it, with the code.
constinit std::atomic<bool> has_generated_code = false;

bool inherits_orphans() {
  int is_reaper = 1;
  sys(SYS_prctl, PR_GET_CHILD_SUBREAPER, &is_reaper);
  return is_reaper != 0 || sys(SYS_getpid) == 1;
}

// A container's first process may never wait for orphans, which would then pile up.
bool are_runners_reaped() {
  Scouts& scouts = process->scouts;
  if (scouts.ended > 0 && failed(sys(SYS_kill, scouts.ended, 0))) scouts.ended = 0;
  return scouts.ended <= 0 || seconds() < scouts.ended_at + 3;
}

// A runner takes addresses, two tasks and a descriptor, which the program or the agent might then
// lack. It is an orphan, and so would be the child of a process that inherits those. A filter of
// the program's own might end it for the calls that start one.
bool may_have_runner(size_t seat) {
  constexpr rlim_t kPlentyOfTasks = 4096;
  if (!may_open_files() || !are_runners_reaped()) return false;
  return !inherits_orphans() && !has_limit_below(RLIMIT_AS, RLIM_INFINITY) &&
         !has_limit_below(RLIMIT_NPROC, kPlentyOfTasks) && has_descriptors_for_runners(seat);
}

// A fork would copy a span that is not yet kept to this process. It counts among the waiters first.
bool would_be_seen_starting() { return process->scouts.waiters != 0 || process->forks != 0; }

// A raw call could map memory where a runner reads or stores. The node has found none in the code
// that the process had after `loads` libraries.
bool is_all_code_searched(uint64_t loads) {
  return !has_generated_code && hears_loader() && loads == process->control->loads_of_code;
}

// A thread that bars runners looks at `taken` next, so one of the two sees the other.
void start_runner(uint32_t number, uint64_t loads, int socket) {
  Scouts& scouts = process->scouts;
  size_t seat = 0;
  while (seat < Runner::kSeats && scouts.runners[seat].is_taken) ++seat;
  if (seat == Runner::kSeats || !may_open_files() || are_runners_barred()) return;
  ++scouts.taken;
  scouts.numbers[seat] = number;
  scouts.is_starting = 1;
  for (int left = 20; left > 0 && would_be_seen_starting(); --left) sys(SYS_nanosleep, &kRest, 0);
  if (scouts.bars == 0 && !would_be_seen_starting() && is_all_code_searched(loads) &&
      may_have_runner(seat)) {
    scouts.runners[seat].start(seat, socket);
  }
  scouts.is_starting = 0;
  sys(SYS_futex, &scouts.is_starting, FUTEX_WAKE_PRIVATE, INT32_MAX);
  if (!scouts.runners[seat].is_taken) --scouts.taken;
}

// A runner is gone a moment after it is killed. Only a thread of the program waits for that.
void review(const job::Message& message) {
  Scouts& scouts = process->scouts;
  if (scouts.taken == 0) return;
  end_job_if_tripped();
  // Another process may have set the limit.
  const bool ends_all =
      scouts.bars != 0 || message.kind == Kind::resume || has_limit_below(RLIMIT_AS, RLIM_INFINITY);
  for (size_t seat = 0, left = scouts.taken; left > 0; ++seat) {
    Runner& runner = scouts.runners[seat];
    if (!runner.is_taken) continue;
    --left;
    if (ends_all || (message.kind == Kind::end_runner && scouts.numbers[seat] == message.number)) {
      runner.end(seat);
    }
    if (!runner.clear_away(seat)) continue;
    if (scouts.ended <= 0) {
      scouts.ended = runner.process;
      scouts.ended_at = seconds();
    }
    --scouts.taken;
  }
}

}  // namespace

// A filter of the program's own might end it even for asking.
bool has_descriptors_for_runners(size_t count) {
  constexpr rlim_t kDescriptorsOfAgent = 64;
  return may_open_files() && !are_runners_barred() &&
         !has_limit_below(RLIMIT_NOFILE, kDescriptorsOfAgent + count);
}

bool serve_scouts(const Link::Received& request) {
  review(request.message);
  if (request.message.kind != Kind::start_runner) return request.message.kind == Kind::end_runner;
  start_runner(request.message.number, request.message.process, request.fd);
  sys(SYS_close, request.fd);
  return true;
}

void end_runners() { review({.kind = Kind::resume}); }

void end_runners_for_good() {
  has_generated_code = true;
  const WithoutScouts gone;
}

// The runners of an orphan have been killed with the agent's thread.
WithoutScouts::WithoutScouts(bool is_needed) : is_needed_(is_needed && process != nullptr) {
  if (!is_needed_) return;
  ++process->scouts.bars;
  while (const uint32_t taken = is_orphan() ? 0 : process->scouts.taken.load()) {
    Session().call(job::Call::Kind::wake_agent, {});
    sys(SYS_futex, &process->scouts.taken, FUTEX_WAIT_PRIVATE, taken, &kRest);
  }
}

WithoutScouts::~WithoutScouts() {
  if (is_needed_) --process->scouts.bars;
}

WaitForChild::WaitForChild(int options)
    : sees_all_((static_cast<unsigned>(options) & (__WALL | __WCLONE)) != 0 && process != nullptr) {
  if (!sees_all_) return;
  Scouts& scouts = process->scouts;
  for (++scouts.waiters; scouts.is_starting != 0 && !is_orphan(); ++scouts.waiters) {
    --scouts.waiters;
    await_change(scouts.is_starting, 1);
  }
}

WaitForChild::~WaitForChild() {
  if (sees_all_) --process->scouts.waiters;
}

// A shell or wrapper knows its own children from others.
void spare_heir_of_orphans() {
  if (!are_runners_barred() && inherits_orphans() && !is_launcher()) bar_runners();
}

// Only later children inherit the filter.
void before_inheriting_orphans() {
  const bool were_barred = are_runners_barred();
  bar_runners();
  siginfo_t unused{};
  if (!were_barred && may_open_files() &&
      sys(SYS_waitid, P_ALL, 0, &unused, WEXITED | WNOHANG | WNOWAIT, 0) == 0)
    note(job::kLateHeirNote);
}

// It needs neither the agent's thread nor the node, which may be away.
void on_process_exit(int status) {
  check_after_raw_reads();
  if (process != nullptr && process->scouts.taken != 0 && process->pid == sys(SYS_getpid)) {
    block_signals(kEverySignal);
    const WaitForChild no_start(__WALL);
    for (const Runner& runner : process->scouts.runners) runner.kill_and_wait();
    sys(SYS_exit_group, status);
  }
  for (;; sys(SYS_exit, status)) sys(SYS_exit_group, status);
}

// Only memory has seals. A process that is not paged yet is spared the question.
bool reading_has_effects(int flags, int fd) {
  if ((flags & MAP_ANONYMOUS) != 0) return (flags & MAP_TYPE) != MAP_PRIVATE;
  if (process == nullptr || process->scouts.taken == 0) return false;
  struct stat file{};
  sys(SYS_fstat, fd, &file);
  return !S_ISREG(file.st_mode) || !failed(sys(SYS_fcntl, fd, F_GET_SEALS));
}

}  // namespace pagelend::agent
