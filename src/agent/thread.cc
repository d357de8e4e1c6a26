#include "agent/thread.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <span>

#include "abi/userfaultfd.h"
#include "agent/attaching/identity.h"
#include "agent/attaching/lanes.h"
#include "agent/attaching/last_thread.h"
#include "agent/attaching/link.h"
#include "agent/attaching/memory_anchor.h"
#include "agent/attaching/passage.h"
#include "agent/attaching/tracing.h"
#include "agent/base/apart.h"
#include "agent/base/places.h"
#include "agent/evicting/crew.h"
#include "agent/evicting/eviction.h"
#include "agent/files/give_back.h"
#include "agent/filter/filters.h"
#include "agent/hooks/core_limit.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/unwatched.h"
#include "agent/lines/lines.h"
#include "agent/process.h"
#include "agent/scouts/tripwire.h"

namespace pagelend::agent {
namespace {

using job::Kind;

/// How soon a process ends whose last thread has left without passing a hook.
constexpr long kIdleSeconds = 1;

/// The last attempt to attach has failed because its link broke.
constinit bool has_lost_node = false;
/// A forked child inherits both the anchor and this.
constinit bool is_anchored = false;

bool fail(const char* reason) {
  std::ranges::fill(process->failure, '\0');
  std::memcpy(process->failure, reason, strnlen(reason, sizeof process->failure - 1));
  return false;
}

bool fail(const Link::Received& answer) {
  has_lost_node = answer.is_lost;
  return fail(answer.text);
}

/// The agent's thread keeps them open until the process is dead.
struct Userfaultfds {
  int pages = -1;
  int fork_latch = -1;
  /// Nobody reads it: see Staging.
  int guard = -1;
};

// Nobody would answer another program that found this page missing.
void map_zeros_at(const volatile void* page) {
  [[maybe_unused]] const char zero = *static_cast<const volatile char*>(page);
}

// A kernel that knows the request finds nothing to move, unless a reader has left zeros there.
bool can_move(int userfaultfd, uintptr_t empty) {
  MoveRequest probe{.to = empty, .from = empty + kOsPageBytes, .bytes = kOsPageBytes};
  const long result = sys(SYS_ioctl, userfaultfd, kMoveIoctl, &probe);
  return result == -ENOENT || result == -EEXIST || result == -EBUSY || result == 0;
}

bool introduce(const Link& link, Userfaultfds& fds) {
  const bool forked = process->number != 0;
  link.send({.kind = Kind::want_device});
  if (forked) link.send({.kind = Kind::claim, .process = process->number});
  const Link::Received device = link.receive();
  if (device.message.kind == Kind::refused) return fail(device);
  const Link::Received claimed = forked ? link.receive() : device;
  if (claimed.message.kind == Kind::refused) {
    sys(SYS_close, device.fd);
    return fail(claimed);
  }
  fds = {forked ? claimed.fd : make_userfaultfd(device.fd), make_userfaultfd(device.fd),
         make_userfaultfd(device.fd, UFFD_USER_MODE_ONLY)};
  set_up_tripwire(has_descriptors_for_runners(0) ? make_userfaultfd(device.fd, UFFD_USER_MODE_ONLY)
                                                 : -1);
  sys(SYS_close, device.fd);
  uffdio_api api{.api = UFFD_API};
  if (fds.pages < 0 || fds.fork_latch < 0 || failed(sys(SYS_ioctl, fds.guard, UFFDIO_API, &api))) {
    return fail("the kernel gives it no userfaultfd; see 'pagelend doctor'");
  }
  if (!forked) {
    map_zeros_at(process->doorbell);
    link.send({.kind = makes_raw_calls ? Kind::join_raw : Kind::join,
               .number = reinterpret_cast<uintptr_t>(process->doorbell)},
              fds.pages);
  } else {
    // The page still belongs to the latch that the child has inherited. A writable one would count
    // against its limit of data.
    const long latch = sys(SYS_mmap, process->fork_latch, kOsPageBytes, PROT_READ,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    if (failed(latch)) return fail("it has no address space left; see ulimit -v");
  }
  map_zeros_at(process->fork_latch);
  link.send({.kind = Kind::fork_latch,
             .process = static_cast<uint64_t>(sys(SYS_gettid)),
             .number = reinterpret_cast<uintptr_t>(process->fork_latch)},
            fds.fork_latch);
  return true;
}

bool attach(const Link& link, Userfaultfds& fds) {
  if (!introduce(link, fds)) return false;
  const int userfaultfd = fds.pages;
  const Link::Received answer = link.receive();
  if (answer.message.kind != Kind::control) return fail(answer);
  process->number = answer.message.process;

  uffdio_register special{.range = {reinterpret_cast<uintptr_t>(process->doorbell),
                                    sizeof process->doorbell + sizeof process->staging},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (failed(sys(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &special))) {
    return fail("its userfaultfd does not work");
  }
  // It stays a mapping of its own, so that an eviction needs no new one.
  advise(pages_at(reinterpret_cast<uintptr_t>(process->staging), sizeof process->staging),
         MADV_SEQUENTIAL);

  const long control = map_control(answer.fd);
  sys(SYS_close, answer.fd);
  if (failed(control)) return fail("it has no address space or descriptor left");
  auto* const shared = reinterpret_cast<job::Control*>(control);
  if (shared->remapping.is_on == 0 && !can_move(userfaultfd, special.range.start + kOsPageBytes))
    return fail("its sandbox forbids UFFDIO_MOVE, by which its node has pages taken");
  process->control = shared;
  process->control->variables = membership.variables;
  process->control->hooked_code = hooked_code;
  learn_of_moves();
  filter_at_attaching();
  return true;
}

// The thread gets a table of its own, with nothing in it but the way to the node.
bool leave_programs_descriptors() {
  const int kept = passage_to_node();
  if (failed(sys(SYS_close_range, kept + 1, ~0U, CLOSE_RANGE_UNSHARE))) return false;
  return kept < 0 || !failed(sys(SYS_close_range, 0, kept - 1, 0));
}

void let_program_start() {
  process->started = 1;
  sys(SYS_futex, &process->started, FUTEX_WAKE_PRIVATE, 1);
}

void anchor_userfaultfds(int parked_files) {
  is_anchored = is_anchored || (parked_files >= 0 && anchor_to_memory(parked_files));
  sys(SYS_close, parked_files);
  process->control->is_anchored = is_anchored ? 1 : 0;
}

int programs_errors() {
  const long self = sys(SYS_pidfd_open, sys(SYS_getpid), 0);
  return static_cast<int>(take_descriptor(self, STDERR_FILENO));
}

// It has been woken for the lock, which the next batch would take again before it had run.
void let_hook_go_first() {
  constexpr timespec kPause{.tv_nsec = 10'000};
  constexpr int kMostPauses = 8;
  const auto waits = [] {
    return process->hook_stack_user.is_locked() && !process->layout.is_locked();
  };
  for (int left = kMostPauses; left > 0 && waits(); --left) sys(SYS_nanosleep, &kPause, nullptr);
}

/// False if the process must end.
bool carry_out_batch(const Link::Received& request, Eviction& eviction, int userfaultfd,
                     const Link& link) {
  const std::span orders =
      std::span(process->control->orders).subspan(request.message.process, request.message.number);
  if (request.message.kind == Kind::give_back) {
    give_back(orders, request.fd, userfaultfd, link);
    return true;
  }
  if (!filter_before_paging()) {
    end_job_of_unpageable("it must be paged out, and the kernel gives it no seccomp filter",
                          programs_errors());
    return false;
  }
  if (const char* obstacle = moves_lose_watch() ? Remapping::prepare() : nullptr) {
    end_job_of_unpageable(obstacle, programs_errors());
    return false;
  }
  follow_takeover();
  let_hook_go_first();
  const std::scoped_lock lock(process->layout);
  withhold_core();
  if (!eviction.hides_writes(orders)) {
    eviction.carry_out(orders);
    if (!eviction.hides_writes(orders)) return true;
  }
  end_job_of_unpageable(
      "it must be paged out, which loses the soft-dirty bits that somebody has begun to use; see "
      "pagelend run --swap",
      programs_errors());
  return false;
}

// The node holds every fault on a victim until it has heard that the batch is done.
bool finish_batch(const Link::Received& request, Eviction& eviction, int userfaultfd,
                  const Link& link) {
  bool goes_on = false;
  run_untraced([&] {
    // A tracer that has come has the helpers too.
    size_crew(is_hiding_from_tracer() ? 1 : process->control->evicting_threads.load());
    goes_on = carry_out_batch(request, eviction, userfaultfd, link);
    if (goes_on) link.send({.kind = Kind::done});
  });
  return goes_on;
}

// The node sends only these before it has recorded the agent for the next daemon.
bool is_preliminary(Kind kind) {
  return kind == Kind::unsupervised || kind == Kind::idle || kind == Kind::lane;
}

/// False if the daemon has died before it had recorded the agent.
bool serve(const Link& link, const Userfaultfds& fds) {
  const int userfaultfd = fds.pages;
  Eviction eviction(userfaultfd, fds.guard, link);
  const LastThreadWatch threads;
  bool supervised = true;
  bool is_recorded = false;
  link.limit_waits(kIdleSeconds);
  for (;;) {
    const Link::Received request = link.receive();
    const Kind kind = request.message.kind;
    if (request.is_lost && !is_recorded) return false;
    is_recorded |= !is_preliminary(kind);
    follow_raw_identity();
    review_stubs();
    if (serve_scouts(request) || serve_lanes(link, request)) continue;
    switch (kind) {
      case Kind::resume:
        give_up_lines();
        drop_unopened_lanes();
        link.send(request.message);
        continue;
      case Kind::accepted:
        anchor_userfaultfds(request.fd);
        withhold_core_at_attaching();
        let_program_start();
        continue;
      case Kind::unsupervised:
        supervised = false;
        continue;
      case Kind::idle:
        dismiss_crew();
        follow_identity();
        start_errand();
        review_core_limit();
        threads.exit_if_alone();
        continue;
      default:
        if (serve_lines(link, request)) continue;
    }
    if (kind != Kind::evict && kind != Kind::give_back) {
      if (!supervised) {
        say_to_job({"a process was ended: its node's daemon has stopped, or has ended its job"},
                   programs_errors());
      }
      return true;
    }
    if (!finish_batch(request, eviction, userfaultfd, link)) return true;
  }
}

// Others may hold the userfaultfds open, so what they watch is given up first. The Control block
// stays mapped, since another thread may be looking at it.
void undo_attachment(const Userfaultfds& fds, uint64_t inherited_number) {
  uffdio_range special{reinterpret_cast<uintptr_t>(process->doorbell),
                       sizeof process->doorbell + sizeof process->staging};
  uffdio_range latch{reinterpret_cast<uintptr_t>(process->fork_latch), sizeof process->fork_latch};
  if (inherited_number == 0) sys(SYS_ioctl, fds.pages, UFFDIO_UNREGISTER, &special);
  sys(SYS_ioctl, fds.fork_latch, UFFDIO_UNREGISTER, &latch);
  sys(SYS_close, fds.pages);
  sys(SYS_close, fds.fork_latch);
  sys(SYS_close, fds.guard);
  process->lane_count = 0;
  process->number = inherited_number;
}

/// Returns only if the process cannot be attached.
void attach_and_serve() {
  const uint64_t inherited_number = process->number;
  for (int attempt = 1;; ++attempt) {
    // It also closes what an earlier attempt has left, for which a low limit has no room.
    if (!leave_programs_descriptors()) return void(fail("close_range is not allowed"));
    const Link link;
    Userfaultfds fds;
    has_lost_node = false;
    const bool is_attached = attach(link, fds);
    if (is_attached && serve(link, fds)) await_end_of_job();
    if (attempt == job::kMaxAttempts || (!is_attached && !has_lost_node)) {
      if (process->control != nullptr) end_job("a process has lost its link to the node");
      return;
    }
    undo_attachment(fds, inherited_number);
  }
}

}  // namespace

bool can_page(int device) {
  const int userfaultfd = make_userfaultfd(device);
  uffdio_api api{.api = UFFD_API};
  const bool works = sys(SYS_ioctl, userfaultfd, UFFDIO_API, &api) == 0;
  sys(SYS_close, userfaultfd);
  return works;
}

bool has_anchor() { return is_anchored; }

int run_agent_thread(void* /*unused*/) {
  block_signals(kEverySignal);
  process->pid = sys(SYS_getpid);
  sys(SYS_prctl, PR_SET_NAME, "pagelend");
  attach_and_serve();
  let_program_start();
  return 0;
}

}  // namespace pagelend::agent
