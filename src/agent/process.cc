#include "agent/process.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <utility>

#include "abi/loadable.h"
#include "abi/protocol.h"
#include "agent/attaching/link.h"
#include "agent/attaching/passage.h"
#include "agent/attaching/tracing.h"
#include "agent/base/apart.h"
#include "agent/base/places.h"
#include "agent/files/anchors.h"
#include "agent/filter/filters.h"
#include "agent/filter/raw_calls.h"
#include "agent/filter/ring_sites.h"
#include "agent/filter/rings.h"
#include "agent/hooks/core_limit.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/raw_code.h"
#include "agent/thread.h"

// The linker's names for this library's zeroed data.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" __attribute__((visibility("hidden"))) char __bss_start[], _end[];

namespace pagelend::agent {
namespace {

/// The node does not watch the main stack of a process that is not attached.
constexpr size_t kUsualStackBytes = size_t{8} << 20U;

constexpr int64_t kUnanswered = job::Call::kUnanswered;

/// This process is attached, or the one that it was forked from was.
bool is_known_to_node = false;

constexpr const char* kNoThread = "no thread can be started for it; see ulimit -u";
constexpr const char* kNewNamespace =
    "it can start no thread, since its children get another PID namespace";
constexpr const char* kNoWay = "its new root has no /proc";
/// As the node says it.
constexpr const char* kJobIsOver = "its job is over";

// The thread is unknown to libc, so a program with one thread keeps its fast paths.
bool start_thread() {
  constexpr int kFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                         CLONE_SYSVSEM | CLONE_CHILD_CLEARTID;
  look_for_sharers();
  process->has_thread = 1;
  const long thread = start_task(run_agent_thread, nullptr, std::end(process->stack),
                                 kFlags | flags_against_tracer(), &process->has_thread);
  if (thread == -EINVAL) process->obstacle = kNewNamespace;
  if (failed(thread)) return false;
  while (process->started.load() == 0) {
    sys(SYS_futex, &process->started, FUTEX_WAIT_PRIVATE, 0, 0);
  }
  if (process->control != nullptr) return is_known_to_node = true;
  // A queue may have started it with the environment of a job that has since finished.
  if (is_known_to_node || std::string_view(process->failure) != kJobIsOver)
    give_up(process->failure);
  process->pid = 0;
  process->obstacle = kJobIsOver;
  return false;
}

bool is_cut_off() { return has_passage() && !can_reach_node(); }

// Once a child has claimed its place at the node, it cannot go back.
const char* obstacle_to_attaching() {
  rlimit descriptors{RLIM_INFINITY, RLIM_INFINITY};
  if (may_open_files()) sys(SYS_getrlimit, RLIMIT_NOFILE, &descriptors);
  // Lanes come last, when the thread has also opened files that it could do without.
  const size_t lanes = most_inherited_lanes();
  if (descriptors.rlim_cur < kDescriptorsOfAgent + (lanes > 0 ? kDescriptorsOfAgent + lanes : 0))
    return "it has too few descriptors; see ulimit -n";
  if (is_cut_off()) return kNoWay;
  return reserve_control_again() ? nullptr : "it has no address space left; see ulimit -v";
}

// Without the anchor and without a thread, it could read zeros once the daemon has died.
void attach_child() {
  process->number = process->doorbell[0];
  if (process->number == 0) give_up("its node's daemon has died");
  if (has_anchor()) process->obstacle = obstacle_to_attaching();
  if (process->obstacle != nullptr || start_thread()) return;
  if (!has_anchor()) give_up(kNoThread);
  process->obstacle = kNoThread;
}

// The program may have locked it, with all its other memory. Or its filter may refuse all advice.
void empty_doorbell() {
  const Range doorbell = pages_at(reinterpret_cast<uintptr_t>(process->doorbell), kOsPageBytes);
  if (failed(advise(doorbell, MADV_DONTNEED)) && failed(advise(doorbell, MADV_DONTNEED_LOCKED))) {
    pass_filter(SYS_mremap, doorbell.start, kOsPageBytes, kOsPageBytes,
                MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP,
                reinterpret_cast<uintptr_t>(process->old_doorbell));
  }
}

void ring_doorbell() { [[maybe_unused]] const uint64_t answered = process->doorbell[0]; }

// A thread for each small program would halve the processes that the user may have. And a
// program that cannot be attached ends its job.
bool can_afford_thread() {
  constexpr rlim_t kPlentyOfTasks = 1024;
  constexpr rlim_t kPlentyOfAddresses = rlim_t{64} << 20U;
  return !has_limit_below(RLIMIT_NPROC, kPlentyOfTasks) &&
         !has_limit_below(RLIMIT_AS, kPlentyOfAddresses) &&
         !has_limit_below(RLIMIT_NOFILE, kDescriptorsOfAgent);
}

bool stay_unattached(const char* reason) {
  static bool has_warned = false;
  if (!std::exchange(has_warned, true)) warn("a process", kUnpagedStart, reason);
  return false;
}

}  // namespace

constinit Process* process = nullptr;
constinit bool is_at_sites = false;
constinit Range hooked_code{};
constinit bool makes_raw_calls = false;
constinit bool makes_raw_protections = false;
constinit bool makes_raw_remaps = false;
constinit bool has_raw_reads_in_code = false;

Range own_data() {
  return {round_down(reinterpret_cast<uintptr_t>(__bss_start), kOsPageBytes),
          round_up(reinterpret_cast<uintptr_t>(_end), kOsPageBytes)};
}

__attribute__((naked)) long call_on_stack(void* /*top*/, long (* /*function*/)(void*)) {
  asm("push %rbp; mov %rsp, %rbp; mov %rdi, %rsp; call *%rsi; leave; ret");
}

void give_up(const char* reason) {
  end_job_of_unpageable(reason);
  for (;;) sys(SYS_exit_group, job::kFailureStatus);
}

const char* attach_program(const RawCalls& raw_calls, bool enters_namespaces) {
  // A forked child would take its parent's state for its own.
  if (failed(advise({}, MADV_WIPEONFORK))) return "its seccomp filter refuses madvise";
  // libc's code counts against the limit of data while it is patched, which comes next.
  constexpr long kSpareBytes = 2L << 20U;
  const long spare = sys(SYS_mmap, 0, kSpareBytes + sizeof(Process), PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (failed(spare)) return kNoAddresses;
  sys(SYS_munmap, spare, kSpareBytes);
  const long memory = spare + kSpareBytes;
  advise(pages_at(memory, sizeof(Process)), MADV_WIPEONFORK);
  advise(pages_at(memory, sizeof(Process)), MADV_NOHUGEPAGE);
  process = reinterpret_cast<Process*>(memory);
  reserve_places();
  reserve_anchors();
  makes_raw_calls = raw_calls.changes_memory;
  makes_raw_protections = raw_calls.calls_mprotect;
  makes_raw_remaps = raw_calls.calls_mremap;
  has_raw_reads_in_code =
      raw_calls.reads || (!raw_calls.ring_sites[0].empty() && !restricts_rings());
  for (const Range site : raw_calls.ring_sites) {
    if (!site.empty() && restricts_rings()) divert_ring_site(site);
  }
  advise(own_data(), job::kNeverPagedAdvice);
  if (!is_at_sites) keep_first_thread(reinterpret_cast<uintptr_t>(__builtin_thread_pointer()));
  sys(SYS_prctl, kSetMemoryMerge, 0);
  process->owner = sys(SYS_getpid);
  filter_at_start();
  spare_heir_of_orphans();
  rlimit stack{};
  sys(SYS_getrlimit, RLIMIT_STACK, &stack);
  const bool must_be_seen =
      stack.rlim_cur > kUsualStackBytes || (membership.attaches_at_once && can_afford_thread());
  if (makes_raw_calls || (must_be_seen && !enters_namespaces)) attach_now();
  return nullptr;
}

// The kernel reads its list of robust mutexes there, when that thread has died.
void keep_first_thread(uintptr_t record) {
  constexpr size_t kThreadBlockBytes = 1024;
  advise({round_down(record, kOsPageBytes), round_up(record + kThreadBlockBytes, kOsPageBytes)},
         job::kNeverPagedAdvice);
}

void end_job_by_doorbell() {
  if (process != nullptr && process->control != nullptr) {
    process->control->call.ends_job = true;
    empty_doorbell();
    ring_doorbell();
  }
  await_end_of_job();
}

void attach_now() {
  if (process != nullptr && process->control == nullptr) Session().attach();
}

Session::Session() {
  process->session = this;
  if (may_have_threads() && may_open_files()) process->caller = sys(SYS_gettid);
  if (process->control == nullptr && is_known_to_node && process->obstacle == nullptr)
    attach_child();
  enter_grant(*this);
}

Session::~Session() {
  leave_grant();
  process->caller = 0;
}

bool Session::is_this_threads() { return process->caller == sys(SYS_gettid); }

bool Session::attach() const {
  if (process->control != nullptr) return !is_orphan();
  if (process->owner != 0 && process->owner != sys(SYS_getpid)) return false;
  if (process->obstacle != nullptr) return stay_unattached(process->obstacle);
  if (is_cut_off()) return stay_unattached(kNoWay);
  if (!start_thread()) {
    if (process->obstacle == nullptr) give_up(kNoThread);
    return stay_unattached(process->obstacle);
  }
  enter_grant(*this);
  search_code(*this);
  return true;
}

int64_t Session::call(job::Call::Kind kind, Range range, uint64_t value) const {
  if (!attach()) return 0;
  empty_doorbell();
  job::Call& call = process->control->call;
  call.kind = kind;
  call.range = range;
  call.value = value;
  call.result = kUnanswered;
  ring_doorbell();
  // The node may just have filled it for another reader. It does so no more while the call is open.
  if (call.result == kUnanswered && !is_orphan()) {
    empty_doorbell();
    ring_doorbell();
  }
  process->control->layout_call.state = job::LayoutCall::State::none;
  follow_takeover();
  // The node may have given the call up.
  if (is_orphan()) return 0;
  if (call.result == kUnanswered) give_up("its calls no longer reach its node");
  return call.result;
}

}  // namespace pagelend::agent
