#pragma once

// The memory that one process shares with its node. The node trusts nothing that it reads here.

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "abi/arena.h"
#include "abi/range.h"

namespace pagelend::job {

/// Where the agent's filter keeps a raw mremap from adding anything. It lets 32-bit calls pass,
/// which reach only what is below this, and a probe of the main stack, which is above.
inline constexpr Range kWithoutRawGrowth{uintptr_t{2} << 32U, uintptr_t{0x7ffc} << 32U};

/// Marks anonymous memory, on which it has no other effect, that the node must leave alone.
inline constexpr int kNeverPagedAdvice = MADV_RANDOM;

/// The top of a thread's stack holds its id, which the kernel clears when the thread can no longer
/// wait for a page. So it is not paged.
inline constexpr size_t kStackTopBytes = size_t{64} << 10U;

/// A request by one of the program's threads. The thread fills it in and then faults on the
/// process's doorbell page, which needs no descriptor and keeps it in order with the kernel's
/// events. The node sets `result` and resolves the fault.
struct Call {
  enum class Kind : uint32_t {
    map,           ///< Page this anonymous memory, which is fresh unless `value` says no.
    map_file,      ///< Fill this fresh anonymous memory from the offered file, at offset `value`.
    grow,          ///< mremap added this to the mapping before it.
    give_back,     ///< Have the kernel serve copies of the indexes here, and of `value` more bytes.
    leave_file,    ///< The kernel's mapping of the offered file stays here.
    forget_files,  ///< Such mappings have gone from here, to `value` unless that is 0.
    on_fork,       ///< `value` is MADV_DONTFORK, MADV_DOFORK, MADV_WIPEONFORK or MADV_KEEPONFORK.
    lock,          ///< The result is 1 if the range may be locked in memory.
    pin,           ///< Never evict these pages: they hold a thread's id.
    fork,          ///< Make room for a child.
    announce,      ///< A hook changes this range next, while another thread may be inside fork.
    grant,         ///< `value` more bytes are about to become writable. It may start a takeover.
    will_need,
    page_out,
    hide,  ///< The range is about to lose all access. Gives how many pages must leave first.
    grant_mapping,  ///< Like `grant`, for a large mapping that has been made and is still unknown.
    /// Reserve the memory here that is untouched or shared by fork, which is about to be moved.
    /// With a `value` of 1 it is about to be emptied, and what is untouched stays so.
    reserve,
    wake_agent,  ///< Send Kind::idle to the agent's thread.
    touch,       ///< Act as on a fault here, a write if `value` is 1. Gives 0 if none is needed.
    /// With this range, `value` bytes of the process are without access. Gives how many more may
    /// follow before the next count, negated if they must be evicted first.
    count_hidden,
    search,     ///< The range has been discarded, but the kernel may have kept some of its pages.
    has_locks,  ///< Gives 1 if any of the process's memory is locked.
    unpin,      ///< Ends the pins of the pages that lie wholly in the range.
    /// A file is about to be read into the range, and `value` is a ReadSource. With an empty range,
    /// the node opens no such file any more. Gives -ENOTSUP if it wants no further notes.
    note_read,
    search_code,  ///< Renew Control::loads_without. With a `value` of 1 the answer waits for that.
    skip_untouched,  ///< Gives a count of bytes at the range's start that have no paged content.
  };
  /// The value of `map` for static data, which may have been written already.
  static constexpr uint64_t kHasContent = 1;
  /// These are added to the offset of `map_file`.
  static constexpr uint64_t kSharedMapping = 1;
  static constexpr uint64_t kWritableMapping = 2;
  /// The memory is not anonymous, but maps the file's image.
  static constexpr uint64_t kInImage = 4;
  /// The offer also serves the next call.
  static constexpr uint64_t kMoreFollows = 8;
  /// The value of `fork` if the process has never had a page that must stay writable.
  static constexpr uint64_t kMayProtect = 1;

  /// A smaller mapping is reserved before it is made.
  static constexpr size_t kLargeMappingBytes = size_t{16} << 20U;

  /// No call has this result. The agent writes it after the request, and the node carries out only
  /// a call that has it, since any program that reads the doorbell makes the same fault.
  static constexpr int64_t kUnanswered = INT64_MIN;

  Kind kind;
  Range range;
  uint64_t value;
  /// A negative errno for a failure.
  std::atomic<int64_t> result;
  /// Any thread may set it and ring, also during another's call. It is for a process that has no
  /// way to the node's socket.
  std::atomic<bool> ends_job;
};

struct ReadSource {
  uint64_t position : 47;
  uint64_t fd : 16;
  /// As an index.
  uint64_t is_named : 1;
};

/// One page to evict, or one mapping to give back.
struct Order {
  enum class State : uint8_t {
    cancelled,
    posted,
    claimed,  ///< The agent is at work on it, and will finish without the node's help.
    kept,
    /// At least one half has gone. A half that stays is newer than any copy of it.
    evicted,
    evicted_without_bytes,
    put_back,  ///< The kernel is using it. It is in its place again, and writable.
    damaged,   ///< A raw system call or a store has met the eviction: the job must be ended.
  };
  enum class Task : uint8_t {
    drop,
    copy_and_drop,
    take_dirty,
    map_private,
    map_shared,
    map_writable
  };

  /// The bits of `events`. A half is emptied by a discard or by unmapping.
  static constexpr uint8_t emptied_at(uintptr_t half) { return 1U << (half / kOsPageBytes % 2); }
  static constexpr uint8_t kUnmapped = 4;
  static constexpr uint8_t kMoved = 8;
  static constexpr uint8_t kForked = 16;
  /// Set by the agent: a half that the kernel is using has not been put back, because of an unmap.
  static constexpr uint8_t kAbandoned = 32;
  /// The agent's own `mmap` has been seen to unmap watched memory.
  static constexpr uint8_t kReplaced = 64;

  /// Both sides cancel: the agent under the lock that eviction takes, the node when it hears of it.
  bool leave_posted(State next) {
    State expected = State::posted;
    return state.compare_exchange_strong(expected, next);
  }
  bool is_giving_back() const { return task >= Task::map_private && state == State::claimed; }

  Range range;
  /// Where its bytes go in Control::buffer, or where they are in the file.
  uint64_t offset;
  Task task;
  /// It belongs to a read-only mapping of a file.
  uint8_t of_file;
  /// Set by the agent: the page has been evicted, but a half that was in use is still in its place.
  uint8_t has_rest;
  /// Set by the agent: Sketching has the result for its bytes.
  uint8_t is_sketched;
  /// What the node has read of its addresses since it was posted.
  std::atomic<uint8_t> events;
  /// Written last.
  std::atomic<State> state;
};

/// How much a process may leave with the kernel.
struct Grant {
  /// What a small program's libraries, its stack and its first heap take.
  static constexpr size_t kUnchargedBytes = size_t{1} << 20U;

  /// Who looks after its anonymous memory. It only ever passes from the kernel to the node.
  enum class Manager : uint8_t { node, changing, kernel };

  /// The most anonymous memory that a process of these sizes can come to have without a hook.
  uint64_t needed_by(uint64_t writable, uint64_t anonymous) const {
    writable -= std::min<uint64_t>(agent_bytes, writable);
    anonymous += untouched_bytes;
    return std::max(writable + std::min<uint64_t>(protected_bytes, anonymous), anonymous);
  }

  /// These three are set by the node.
  std::atomic<Manager> manager;
  std::atomic<uint64_t> bytes;
  /// The part of `bytes` that is reserved only when it is touched.
  std::atomic<uint64_t> untouched_bytes;
  /// The hook that is under way may have made a mapping for which it has not asked yet.
  std::atomic<uint32_t> asks_later;
  /// The agent's own writable memory, of which it touches little.
  std::atomic<uint64_t> agent_bytes;
  /// Counts the starts and the ends of hooks, so it is odd during one.
  std::atomic<uint32_t> hooks;
  /// All memory that has ever lost its write access, and may have kept its pages.
  std::atomic<uint64_t> protected_bytes;
  /// What a hook is discarding at present.
  std::atomic<uintptr_t> discard_start;
  std::atomic<uintptr_t> discard_end;
};

/// Every hook that changes or copies mappings passes it. So once the node has closed it and finds
/// no change under way, only the agent's thread or a raw system call can make one.
struct Barrier {
  /// Set by the node. It is a futex.
  std::atomic<uint32_t> is_closed;
  std::atomic<uint32_t> changes;
};

/// The kernel also reports an unmap that it has given up, so a hook tells how its call has ended.
struct LayoutCall {
  /// Each Call brings it back to `none`, since the node has then seen all earlier events. A call
  /// that the kernel may give up follows one, so that no earlier event can pass for its own.
  enum class State : uint8_t { none, under_way, failed, trusted };

  Range from;
  Range to;
  std::atomic<State> state;
};

/// See core_limit.h.
struct Core {
  /// Where the machine's `core_pattern` sends cores.
  enum class Sink : uint8_t { file, pipe, socket };
  enum class State : uint8_t {
    ordinary,  ///< The process has never lacked a page.
    withheld,
    unwanted,  ///< It is withheld, but the program would have left none anyway.
  };

  /// Set by the node.
  std::atomic<Sink> sink;
  /// Set by the agent.
  std::atomic<State> state;
};

/// What a hook's mremap adds to a mapping is watched at once, and no event tells of it. This does,
/// until the node has answered the hook's Call.
struct Growth {
  std::atomic<uint8_t> is_under_way;
  std::atomic<uintptr_t> start;
  std::atomic<uintptr_t> end;
};

/// On a kernel without UFFDIO_MOVE, pages are staged by mremap. No userfaultfd then reports a move.
/// Memory that is moved loses its watch, and the node hears only that its old place was unmapped.
struct Remapping {
  enum class Return : uint8_t { none, under_way, reported };

  /// Set by the node.
  std::atomic<uint8_t> is_on;
  /// The agent is putting `returning` back, in its turn. The node ends that turn once the agent
  /// waits for its own event, and goes back to `none` when it has heard and dropped that.
  std::atomic<Return> put_back;
  Range returning;
  /// Set by a hook, until the node has answered its Call: an unmap here is a move.
  Range moving;
  uintptr_t moving_to;
};

/// The agent's thread and its helpers, which have this name.
inline constexpr size_t kMostEvictingThreads = 3;
inline constexpr const char* kHelpersName = "pagelend-evict";

/// The agent hashes a dirty page for Patches while that is in its cache. Each job has its own key,
/// so a wrong hash harms no other.
struct Sketching {
  enum class Way : uint8_t { none, by_half_blocks, by_blocks };
  using Result = std::array<uint64_t, 33>;

  /// These two are set by the node, for each batch.
  Way way;
  alignas(64) std::array<std::byte, 2 * kOsPageBytes + 32> key;
  /// By the page's place in the buffer.
  std::array<Result, 512> results;
};

/// Pagelend's short entries of the environment that the program started with, each ended by a zero.
/// The program may write its title over the originals.
using Variables = std::array<char, 512>;

/// Raw calls for which the node searches the code. `sigaction` includes a clone that shares
/// actions.
enum class RawCall : uint8_t { mprotect, sigaction };
inline constexpr size_t kRawCalls = 2;

struct Control {
  /// A batch may wait behind another, so that the agent need not wait for the node.
  static constexpr size_t kBatches = 2;
  /// A small node uses only a part of each. A page that is dropped needs no place in the buffer.
  static constexpr size_t kMaxOrders = 768;
  static constexpr size_t kBatchBytes = size_t{2} << 20U;
  static constexpr size_t kBufferBytes = kBatches * kBatchBytes;

  /// All other orders are cancelled, as are those between the batches.
  std::span<Order> batches() {
    return std::span(orders).first(std::min<size_t>(end_of_batches, orders.size()));
  }

  /// A thread that unmaps memory waits until the node has read the event, and the kernel moves no
  /// page meanwhile. So as long as reading events and moving take turns, and the node cancels
  /// orders in its turn, no system call can put other memory in a victim's place.
  ///
  /// The node cannot ask the kernel for faults alone, so it reads nothing in the agent's turn. That
  /// lasts for one move. If it is `kAwaited`, the agent says Kind::read_events when it ends.
  std::atomic<uint8_t> turn;
  static constexpr uint8_t kReading = 1;
  static constexpr uint8_t kMoving = 2;
  static constexpr uint8_t kAwaited = 4;
  /// It is added for each further thread that has joined the turn. None joins once the node waits.
  static constexpr uint8_t kAlsoMoving = 8;

  /// Shards read lanes outside that turn. Each sets its lane's bit meanwhile, and leaves it set
  /// until the node has dealt with an event that it has read. A move to the staging area need not
  /// care: the guard keeps other memory out of a victim's place. Whatever else needs the turn, and
  /// a hook that changes the arena, adds `kWantsLanesStill`. No shard reads then, and the bits
  /// clear.
  std::atomic<uint32_t> lanes_turn;
  static constexpr uint32_t kWantsLanesStill = 1U << kMostLanes;

  /// Set by the agent: its memory keeps the userfaultfds open, as memory_anchor.h describes.
  std::atomic<uint8_t> is_anchored;
  /// Set by the agent: its first eviction will leave the process unable to gain privileges.
  std::atomic<uint8_t> needs_filter;
  /// Set by the agent: all of its threads have the filter against a raw mremap that grows.
  std::atomic<uint8_t> refuses_raw_growth;
  /// Set by the agent: all of its threads have the filter against raw calls that map in the arena.
  std::atomic<uint8_t> guards_arena;
  /// Set by the node, only under that filter, and before it watches a stripe. No hook may be past
  /// the barrier then. A forked child's must be set before its first Call is answered.
  std::atomic<Stripes> stripes;
  /// Set by the agent: a clean page may have been written without a fault.
  std::atomic<uint8_t> distrusts_clean_pages;
  /// While it is not 0, a new daemon waits for the answer to this Kind::resume. The lines of the
  /// last one must not be used.
  std::atomic<uint64_t> resuming;
  /// For the next daemon: evictions before this order are unsettled, unless they are cancelled.
  std::atomic<uint32_t> unsettled_evictions;
  /// Set by the node, before it posts them.
  std::atomic<uint32_t> end_of_batches;
  Grant grant;
  Call call;
  std::array<Order, kBatches * kMaxOrders> orders;
  Barrier barrier;
  /// Set by the node, for each RawCall: one more than the last `loads_of_code` that lacked it.
  std::array<std::atomic<uint32_t>, kRawCalls> loads_without;
  /// Set by the agent. A thread whose stack is here may have the lock that evictions take. It runs
  /// the agent's code with signals blocked, until a system call that it makes on its own stack.
  Range hook_stack;
  LayoutCall layout_call;
  Growth growth;
  Remapping remapping;
  /// Set by the node: an image's page is not write-protected from the moment that it is mapped.
  std::atomic<uint8_t> has_only_read_only_images;
  /// Set by the agent: how often code from a file has been loaded. The thread that counts then
  /// waits at the barrier, so the code cannot run beside a replacement that has not seen the count.
  std::atomic<uint32_t> loads_of_code;
  /// Set by the agent: the code of a static program, in which it has hooked the memory calls.
  Range hooked_code;
  /// Set by the agent: threads that are inside exec, so that what ends the process next may be
  /// another program's doing.
  std::atomic<uint32_t> execs;
  Core core;
  /// Set by the node: how many threads may share the batch.
  std::atomic<uint8_t> evicting_threads;
  Sketching sketching;
  /// Set by the agent.
  Variables variables;
  alignas(kOsPageBytes) std::array<std::byte, kBufferBytes> buffer;
};
static_assert(Sketching{}.results.size() * 2 * kOsPageBytes == Control::kBufferBytes);
static_assert(sizeof(Control) == 4'390'912, "another layout needs a new kProtocolVersion");

/// The agent's staging area follows its doorbell. It has room for a whole batch.
inline constexpr size_t kStagingBytes = 2 * Control::kMaxOrders * kOsPageBytes;
/// Remapping has this one instead. An mremap that fails may leave a hole there, which the kernel
/// must not give to anybody. The node takes no notice of what is mapped here.
inline constexpr Range kRemapStaging{0x4c80'0000'0000, 0x4c80'0000'0000 + kStagingBytes};

}  // namespace pagelend::job
