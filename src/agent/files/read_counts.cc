#include "agent/files/read_counts.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <utility>

#include "agent/attaching/tracing.h"
#include "agent/base/apart.h"
#include "agent/base/clock.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// No difference of the counts is ever one of these.
constexpr uint64_t kUnknown = uint64_t{1} << 63U;
constexpr uint64_t kNotYet = kUnknown + 1;
/// Another thread may have been preempted between its read and its counting.
constexpr int kLooks = 1000;
/// By then the threads that keep reading have paused.
constexpr int kLooksUntilQuiet = 4;

/// The kernel's count less ours, for as long as every read is seen.
constinit std::atomic<uint64_t> lead = kNotYet;
/// The thread that is reaping, or zero.
constinit std::atomic<long> reaper = 0;

/// Looks for a lead at a moment when no other thread is counting.
struct Search {
  void run();

  /// For so many looks it hopes for `lead`. Then it takes any that it finds twice running.
  int patience = 0;
  uint64_t found = kUnknown;
  bool lacks_descriptor = false;
};

void Search::run() {
  constexpr std::string_view kName = "rchar: ";
  const long file = sys(SYS_open, "/proc/self/io", O_RDONLY | O_CLOEXEC);
  lacks_descriptor = file == -EMFILE;
  if (process->control == nullptr && !may_have_threads()) patience = 0;
  uint64_t last = kUnknown;
  bool wants_quiet = false;
  for (int look = 0; look < patience + kLooks && found == kUnknown; ++look) {
    if (look > 1 && !std::exchange(wants_quiet, true)) ++wanting_quiet;
    if (look > 1) pause_briefly();
    char text[32];
    const uint64_t seen = seen_bytes;
    const long bytes = system_call(SYS_pread64, file, reinterpret_cast<long>(text), sizeof text);
    if (bytes <= std::ssize(kName)) break;
    uint64_t all = 0;
    std::from_chars(&text[kName.size()], text + bytes, all);
    if (seen_bytes.fetch_add(bytes) != seen) continue;
    if (all - seen == lead || (all - seen == last && look >= patience)) found = all - seen;
    last = all - seen;
  }
  if (wants_quiet) --wanting_quiet;
  sys(SYS_close, file);
}

// The program's table is full, so a thread with an empty one looks.
[[gnu::noinline]] void run_with_own_table(Search& search) {
  constexpr int kFlags = CLONE_VM | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_VFORK;
  const auto run = [](void* same) {
    if (sys(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE) == 0) static_cast<Search*>(same)->run();
    return 0;
  };
  alignas(16) std::byte stack[1024];
  const uint64_t mask = block_signals(kEverySignal);
  start_task(run, &search, std::end(stack), kFlags | flags_against_tracer());
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, 0, sizeof mask);
}

uint64_t find_lead(Search search, bool may_open = false) {
  may_open ? search.run() : void(try_apart([&] { search.run(); }));
  if (search.lacks_descriptor) run_with_own_table(search);
  return search.found;
}

bool may_look() {
  return counts_reads() && lead != kNotYet && lead != kUnknown && !borrows_memory() && !is_orphan();
}

pid_t on_waitpid(pid_t child, int* status, int options) {
  static constinit Found<decltype(wait4), find_in_libc> libc_wait("wait4");
  const Reaping reaping(child, options);
  return reaping.result() ? *reaping.result() : libc_wait.get()(child, status, options, nullptr);
}

}  // namespace

void start_counting_reads(bool may_open) {
  long nobody = 0;
  if (counting_process.compare_exchange_strong(nobody, sys(SYS_getpid)))
    lead = find_lead({}, may_open);
  while (lead == kNotYet && counting_process == sys(SYS_getpid)) pause_briefly();
}

void count_childs_reads() {
  if (!counts_reads() || counting_process == sys(SYS_getpid)) return;
  seen_bytes = lead = 0;
  reaper = wanting_quiet = 0;
  counting_process = sys(SYS_getpid);
}

// A handler might read, or reap a child.
bool has_read_unseen() {
  if (may_look()) {
    const SignalsBlocked signals;
    if (const uint64_t found = find_lead({.patience = kLooks}); found != lead) lead = kUnknown;
  }
  return lead == kUnknown;
}

void count_failed_exec(int folder, const char* path, int flags) {
  constexpr long kBytesThatKernelReads = 256;
  struct stat file{};
  if (counting_process == sys(SYS_getpid) && sys(SYS_newfstatat, folder, path, &file, flags) == 0)
    as_seen(std::min(file.st_size, kBytesThatKernelReads));
}

// In a glibc that has this variable, `waitpid` only calls `wait4`. An older `wait4` cannot be
// cancelled.
void follow_libcs_waits() {
  const Redirect waits[] = {{"waitpid", reinterpret_cast<void*>(on_waitpid)}};
  if (find_in_libc("__libc_single_threaded") == nullptr) return;
  if (!has_tracer() || !meets_breakpoint(waits)) redirect_libc(waits);
}

// Other threads' reads are excused along with the child's, so that time is kept short.
Reaping::Reaping(idtype_t kind, id_t id, int options) {
  static constinit Found<decltype(waitid), find_in_libc> libc_wait("waitid");
  if (!may_look() || !may_open_files()) return;
  const int before = errno;
  siginfo_t child{};
  const int result = libc_wait.get()(kind, id, &child, options | WNOWAIT);
  has_no_child_yet_ = result == 0 && child.si_pid == 0;
  if (result != 0 && errno == EINTR) {
    result_ = -1;
    return;
  }
  errno = before;
  if (child.si_pid != 0) begin();
}

Reaping::Reaping(pid_t child, int options)
    : Reaping(child > 0 ? P_PID : (child == -1 ? P_ALL : P_PGID),
              child == 0 ? sys(SYS_getpgrp) : std::max<long>(child, -long{child}),
              options | WEXITED) {
  if (has_no_child_yet_) result_ = 0;
}

Reaping::Reaping() {
  if (may_look() && may_open_files() && !may_share_descriptors()) begin();
}

// A handler of SIGCHLD may reap inside another wait, which then answers for both. Another thread's
// wait may have lost its child to a third, and so last long.
void Reaping::begin() {
  const SignalsBlocked signals;
  const long self = sys(SYS_gettid);
  long other = 0;
  for (int left = kLooks; !reaper.compare_exchange_strong(other, self); other = 0) {
    if (other == self || --left == 0) return;
    pause_briefly();
  }
  before_ = find_lead({.patience = kLooks / 20});
}

Reaping::~Reaping() {
  if (!before_) return;
  const SignalsBlocked signals;
  const uint64_t after = find_lead({.patience = may_have_threads() ? kLooksUntilQuiet : 0});
  // Only the difference counts, since this may be a handler between a read and its counting.
  if (lead != kUnknown && before_ != kUnknown && after != kUnknown) lead += after - *before_;
  reaper = 0;
}

}  // namespace pagelend::agent
