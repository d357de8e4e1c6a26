#pragma once

#include <mutex>
#include <new>
#include <type_traits>

#include "abi/say.h"
#include "agent/attaching/lanes.h"
#include "agent/base/system.h"
#include "agent/hooks/signals.h"
#include "agent/lines/line_calls.h"
#include "agent/scouts/scouts.h"

namespace pagelend::agent {

/// PR_SET_MEMORY_MERGE, of Linux 6.4: MADV_MERGEABLE for everything, which a program inherits.
inline constexpr int kSetMemoryMerge = 67;

/// So much of an index is read and checked at a time.
inline constexpr size_t kReadPieceBytes = 32 << 10;

/// See crew.h.
struct Crew {
  struct Helper {
    alignas(16) std::byte stack[6 * kOsPageBytes];
    /// The kernel clears it when the thread ends.
    std::atomic<uint32_t> id;
  };

  /// Counts the starts and the ends of hirings and dismissals, so it is odd during one.
  std::atomic<uint32_t> changes;
  std::atomic<uint32_t> hired;
  size_t wanted;
  std::atomic<bool> is_dismissed;
  /// Idle helpers wait for it to change.
  std::atomic<uint32_t> calls;
  /// Parts of the present work.
  std::atomic<uint32_t> untaken;
  std::atomic<uint32_t> unfinished;
  void (*work)(const void* context, size_t part);
  const void* context;
  Helper helpers[job::kMostEvictingThreads - 1];
};

/// See apart.h. It belongs to the Session.
struct Errand {
  struct Descriptor {
    int number;
    int flags;
    FileIdentity file;
  };

  alignas(16) std::byte stack[16 * kOsPageBytes];
  void (*work)(const void*);
  const void* argument;
  Descriptor kept;
  Descriptor passage;
  /// What /proc/thread-self is to the caller.
  std::array<char, 40> caller;
  /// The caller's thread pointer.
  void* storage;
  bool is_done;
  std::atomic<bool> is_wanted;
  /// Its caller is still in the call that starts it, and there is room for only one call.
  std::atomic<uint32_t> waits;
  /// The kernel clears it when the thread ends.
  std::atomic<uint32_t> runs;
};

class Session;
struct RawCalls;

/// The agent's state for one address space. It is never paged, and fork leaves the child all zeros.
struct Process {
  /// Held by one of the program's threads for a whole intercepted call.
  Lock calls;
  /// That thread's id and Session, if the program may have several.
  std::atomic<long> caller;
  const Session* session;
  /// Held while mappings change, and by the agent's thread while it carries out orders. The
  /// program's threads take it only through `between_evictions`.
  Lock layout;
  /// Held by the one of them that uses `hook_stack`.
  Lock hook_stack_user;
  /// Held while the agent's thread is told of a change of user.
  Lock identity;
  /// Held while the process gets its seccomp filters.
  Lock filter;

  /// Counts those of hooks, once the process is attached.
  std::atomic<uint64_t> changes_made;

  /// See SignalsBlocked.
  std::atomic<OpenSignals> open_signals;

  /// Null until the process is attached.
  job::Control* control;
  uint64_t number;
  /// A child that shares this memory has another.
  long pid;
  /// The kernel clears it when the agent's thread ends.
  std::atomic<uint32_t> has_thread;
  /// Why this process can have no such thread, or null. Like the child of a raw fork it evicts
  /// nothing, and its hooks do what raw system calls would.
  const char* obstacle;
  /// The first thread has ended while others were running.
  std::atomic<bool> outlived_first_thread;
  /// Where threads wait for pages to leave, from which they will then take all access. A free
  /// place ends at 0.
  struct Hiding {
    std::atomic<uintptr_t> start;
    std::atomic<uintptr_t> end;
  } hidings[16];
  /// Threads that are inside fork.
  std::atomic<uint32_t> forks;
  /// The agent's thread sets it once it has attached, or has said why not in `failure`.
  std::atomic<uint32_t> started;
  char failure[200];
  /// The process whose memory this is. Zero in a child of a raw fork, until its first session.
  long owner;
  /// It stands in for Control::grant while the process is too small to be attached.
  job::Grant first_grant;
  /// No less than the process needs of its grant, or zero if that has not been counted yet.
  uint64_t promised;
  /// Some of the mappings that are in that sum and have been made since the last count.
  std::array<Range, 64> promised_mappings;
  std::atomic<bool> has_small_pages;
  /// Until then, any ReadLane is its parent's.
  std::atomic<bool> has_own_read_lanes;
  /// One of them is held while the position in an index moves.
  Lock positions[61];
  /// See lanes.h.
  int lanes[job::kMostLanes];
  size_t lane_count;
  LineCalls lines;
  Scouts scouts;
  Crew crew;
  Errand errand;

  /// The doorbell's page is moved here if it cannot be discarded.
  alignas(kOsPageBytes) std::byte old_doorbell[kOsPageBytes];
  /// Missing unless a call has just been answered. It then starts with `number`.
  volatile uint64_t doorbell[kOsPageBytes / sizeof(uint64_t)];
  /// Pages are moved here on their way out.
  std::byte staging[job::kStagingBytes];
  /// Never written. Each lane watches one, and so hears of every fork before the latch does.
  std::byte lane_anchors[job::kMostLanes][kOsPageBytes];
  /// Never written. The node watches it with a second userfaultfd, which so hears of every fork.
  std::byte fork_latch[kOsPageBytes];
  std::byte stack[32 * kOsPageBytes];
  std::byte hook_stack[4 * kOsPageBytes];
  /// For reads of indexes.
  struct {
    alignas(kOsPageBytes) std::byte buffer[kReadPieceBytes];
    alignas(16) std::byte bytes[4 * kOsPageBytes - 16];
    Lock user;
  } read_stacks[32];
};
/// Null outside a job.
extern constinit Process* process;  // NOLINT(*-dynamic-static-initializers)
/// The program is static or uses musl, so its hooks are at its `syscall` instructions, and the
/// agent has no C library. See entering/.
extern constinit bool is_at_sites;  // NOLINT(*-dynamic-static-initializers)
/// The code in which that is so for all memory calls, if any.
extern constinit Range hooked_code;  // NOLINT(*-dynamic-static-initializers)
/// The program makes memory system calls of its own, so the node must look for its mappings.
extern constinit bool makes_raw_calls;  // NOLINT(*-dynamic-static-initializers)
/// The same for mprotect, of which nothing tells.
extern constinit bool makes_raw_protections;  // NOLINT(*-dynamic-static-initializers)
/// And for mremap, of whose growth nothing tells.
extern constinit bool makes_raw_remaps;  // NOLINT(*-dynamic-static-initializers)
/// And for reads.
extern constinit bool has_raw_reads_in_code;  // NOLINT(*-dynamic-static-initializers)

/// Makes a new program part of its job, or exits with a message. Most programs are short and small,
/// so each is attached to the node only when it grows, starts a thread or needs the node otherwise.
/// Gives why it cannot be paged, or null. Nothing has then been changed. The agent's thread would
/// keep one that `enters_namespaces`, such as `unshare`, out of a user namespace.
const char* attach_program(const RawCalls& raw_calls, bool enters_namespaces);
/// Keeps the node from adopting libc's record of the first thread, with its id and robust list.
void keep_first_thread(uintptr_t record);
/// Call it before anything that could keep the process from attaching later, or hide its growth.
void attach_now();
/// For a process that cannot reach the node's socket. One that is not attached can only wait.
[[noreturn]] void end_job_by_doorbell();
/// This library's zeroed data.
Range own_data();
[[noreturn]] void give_up(const char* reason);

/// Calls `function` with the address `top`, on the stack that ends there.
long call_on_stack(void* top, long (*function)(void*));

inline void await_open_barrier() {
  if (process->control == nullptr) return;
  std::atomic<uint32_t>& is_closed = process->control->barrier.is_closed;
  while (is_closed != 0 && !is_orphan()) await_change(is_closed, 1, FUTEX_WAIT);
}

/// Runs `change` once the node's barrier is open. Block signals first.
template <class Change>
long past_barrier(const Change& change) {
  if (process == nullptr || process->control == nullptr) return change();
  job::Barrier& barrier = process->control->barrier;
  for (++barrier.changes; barrier.is_closed != 0 && !is_orphan(); ++barrier.changes) {
    --barrier.changes;
    await_open_barrier();
  }
  const long result = change();
  ++process->changes_made;
  --barrier.changes;
  return result;
}

/// Runs `change` of mappings under Process::layout. A fault there could wait for an eviction,
/// and that for the lock. So it runs on a stack that is never paged, and must capture by value.
/// Block signals first.
template <class Change>
long between_evictions(Change change) {
  const auto locked = [=] {
    const std::scoped_lock lock(process->layout);
    return change();
  };
  using Locked = decltype(locked);
  static_assert(std::is_trivially_destructible_v<Locked> && sizeof locked < kOsPageBytes);
  const std::scoped_lock stack(process->hook_stack_user);
  // It may have taken that lock from another orphan, which is merely slow.
  if (is_orphan()) return change();
  void* top = std::end(process->hook_stack) - kOsPageBytes;
  new (top) Locked(locked);
  return call_on_stack(
      top, [](void* copy) -> long { return past_barrier(*static_cast<Locked*>(copy)); });
}

/// The time in which one of the program's threads may talk to the node. No signal handler runs
/// meanwhile. A child of an attached process is attached by its first session.
class Session {
 public:
  Session();
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();
  /// It may be false in a program with one thread, or a filter of its own, although it has one.
  static bool is_this_threads();

  /// None of the process's memory is paged. Only a call can change that within a session.
  bool is_granted() const {
    return process->control == nullptr ||
           process->control->grant.manager != job::Grant::Manager::node;
  }
  /// Attaches the process if need be, as `call` does. False in a child of vfork, which cannot,
  /// in an orphan, in a root that has no way to the node, and behind Process::obstacle.
  bool attach() const;

  int64_t call(job::Call::Kind kind, Range range, uint64_t value = 0) const;

  /// Runs a system call that unmaps, replaces or moves `from` and `to`, with no eviction in
  /// between, and cancels the orders that it has made stale. `change` must capture by value, and
  /// gives a negative errno if it fails. The kernel `may_give_up` after it has reported the unmap
  /// if it meets a seal or a mapping that it cannot split, or if a limit refuses the new one.
  template <class Change>
  long change_layout(Range from, Range to, Change change, bool may_give_up = false) const {
    if (is_granted()) return past_barrier(change);
    if (may_give_up) call(job::Call::Kind::announce, {});
    // A child may have its copy already, and the node must hear of it before this change.
    const Announcement announcement(*this, from);
    const auto change_and_cancel = [=] {
      using State = job::LayoutCall::State;
      const LanesStill still(!from.empty() &&
                             (from.overlaps(job::kArena) || to.overlaps(job::kArena)));
      still.await();
      job::LayoutCall& told = process->control->layout_call;
      told.from = from;
      told.to = to;
      if (!from.empty()) told.state = may_give_up ? State::under_way : State::trusted;
      const RangeSet vacated(process->lines.vacated, from);
      const RangeSet covered(process->lines.covered, to);
      const long result = change();
      if (may_give_up) told.state = failed(result) ? State::failed : State::trusted;
      for (job::Order& order : process->control->batches()) {
        if (order.range.overlaps(from) || order.range.overlaps(to)) {
          order.leave_posted(job::Order::State::cancelled);
        }
      }
      return result;
    };
    const long result = between_evictions(change_and_cancel);
    if (may_give_up && failed(result)) call(job::Call::Kind::announce, {});
    return result;
  }

 private:
  /// Brackets a change by two calls, each of which the node answers only after all earlier events.
  class Announcement {
   public:
    Announcement(const Session& session, Range range)
        : session_(process->forks > 0 ? &session : nullptr) {
      if (session_ != nullptr) session_->call(job::Call::Kind::announce, range);
    }
    Announcement(const Announcement&) = delete;
    Announcement& operator=(const Announcement&) = delete;
    ~Announcement() {
      if (session_ != nullptr) session_->call(job::Call::Kind::announce, {});
    }

   private:
    const Session* session_;
  };

  /// A hook that waits inside its session would hold up those that need no barrier.
  static Lock& calls_behind_barrier() {
    await_open_barrier();
    return process->calls;
  }

  SignalsBlocked signals_;
  std::scoped_lock<Lock> lock_{calls_behind_barrier()};
};

}  // namespace pagelend::agent
