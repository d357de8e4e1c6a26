#include "agent/hooks/locked_memory.h"

#include <sys/mman.h>

#include <utility>

#include "agent/attaching/link.h"
#include "agent/base/apart.h"
#include "agent/base/proc_file.h"
#include "agent/files/anchors.h"
#include "agent/files/files.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/split_remap.h"

namespace pagelend::agent {
namespace {

/// The process that has asked for MCL_FUTURE, which its children do not inherit.
constinit std::atomic<long> future_locker = 0;
constinit std::atomic<bool> has_locked = false;
/// And not only on fault, which is all that the kernel is told there.
constinit std::atomic<bool> has_locked_a_file = false;

// The kernel moves no page back into a mapping that has been locked during its eviction.
long lock_between_evictions(uintptr_t address, size_t bytes, unsigned flags = 0) {
  const SignalsBlocked signals;
  return between_evictions([=] { return sys(SYS_mlock2, address, bytes, flags | MLOCK_ONFAULT); });
}

bool may_lock(const Session& session, Range range) {
  has_locked = true;
  if (!session.attach() || session.call(job::Call::Kind::lock, range) != 0) return true;
  // The range stays apart from a neighbour that is locked.
  note_split();
  return false;
}

// The kernel's own call would lock the agent's staging area, into which no page could then be
// moved. The agent's data is never paged, and would use up most of what a small job may lock.
long lock_current() {
  const Session session;
  session.attach();
  const Range own = pages_at(reinterpret_cast<uintptr_t>(process), sizeof *process);
  long result = -ENOMEM;
  const auto lock = [&](const OwnMapping& mapping) {
    const bool may_be_paged =
        mapping.is_readable && !mapping.has_file && mapping.range.overlaps(job::kEverywhere) &&
        !mapping.range.overlaps(own) && mapping.range.within(own_data()) != mapping.range;
    result = may_be_paged ? lock_on_fault(session, mapping.range) : 0;
    return !failed(result);
  };
  run_apart(session, [&] { for_each_mapping(lock); });
  return result;
}

void for_each_half(Range range, void (*visit)(Range)) {
  const uintptr_t middle = range.start + round_down(range.bytes() / 2, kOsPageBytes);
  if (middle == range.start) return;
  visit({range.start, middle});
  visit({middle, range.end});
}

// The kernel stops at the first page that is read-only.
void copy_writable(Range range) {
  if (advise(range, MADV_POPULATE_WRITE) == -EINVAL) for_each_half(range, copy_writable);
}

void copy_locked(Range range) {
  if (!is_any_locked(range)) return;
  range.bytes() == kOsPageBytes ? copy_writable(range) : for_each_half(range, copy_locked);
}

void for_each_writable_file(Range range, void (*visit)(Range)) {
  while (!range.empty()) {
    const Range part = first_writable_anchored(Session(), range);
    if (!part.empty()) visit(part);
    range.start = part.end;
  }
}

}  // namespace

void after_write_access(Range range) {
  if (!may_hold_paged_file(range)) return;
  mark_anchors_writable(Session(), range);
  if (has_locked_a_file) for_each_writable_file(range, copy_locked);
}

bool locks_future() { return future_locker != 0 && future_locker == sys(SYS_getpid); }

long lock_on_fault(const Session& session, Range range) {
  return may_lock(session, range) ? lock_between_evictions(range.start, range.bytes()) : 0;
}

void lock_new_memory(const Session& session, Range range) {
  static bool has_noted = false;
  if (failed(lock_on_fault(session, range)) && may_open_files() && !std::exchange(has_noted, true))
    note("after mlockall, some new memory could not be locked; see ulimit -l");
}

// A raw call may have locked it. A program's own filter might forbid the question.
void before_growth(const Session& session, Range mapping) {
  if (mapping.empty() || (!has_locked && session.is_granted())) return;
  const Range last{mapping.end - kOsPageBytes, mapping.end};
  if (!has_locked && !may_open_files() && session.call(job::Call::Kind::has_locks, last) != 1)
    return;
  if (!is_any_locked(last)) return;
  const Range locked = is_any_locked(pages_at(mapping.start, kOsPageBytes)) ? mapping : last;
  lock_between_evictions(locked.start, locked.bytes());
}

void review_lock(const Session& session, Range added) {
  if (!has_locked || !is_any_locked(added)) return;
  sys(SYS_munlock, added.start, added.bytes());
  if (failed(lock_on_fault(session, added))) note_split();
}

// With any other kind of lock, mremap would fault in what it adds while it keeps evictions out.
long on_mlock2(uintptr_t address, size_t bytes, unsigned flags) {
  const Range range{round_down(address, kOsPageBytes), round_up(address + bytes, kOsPageBytes)};
  if (!range.empty() && !may_lock(Session(), range)) return 0;
  long result = lock_between_evictions(address, bytes, flags);
  if (failed(result) || (flags & MLOCK_ONFAULT) != 0) return result;
  // The kernel would fill a paged file's stand-in by writing to it, even a read-only mapping's.
  if (may_hold_paged_file(range)) {
    advise(range, MADV_POPULATE_READ);
    has_locked_a_file = true;
    for_each_writable_file(range, copy_writable);
    return result;
  }
  result = sys(SYS_mlock2, address, bytes, flags);
  return failed(result) ? result : sys(SYS_mlock2, address, bytes, MLOCK_ONFAULT);
}

long on_mlockall(int flags) {
  if ((flags & (MCL_CURRENT | MCL_FUTURE)) == 0 ||
      (flags & ~(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)) != 0) {
    return -EINVAL;
  }
  // This fails only if the process may lock nothing.
  long result = sys(SYS_mlock, 0, 0);
  if (!failed(result) && (flags & MCL_CURRENT) != 0) result = lock_current();
  if (!failed(result)) future_locker = (flags & MCL_FUTURE) != 0 ? sys(SYS_getpid) : 0;
  return result;
}

long on_munlockall() {
  future_locker = 0;
  return sys(SYS_munlockall);
}

}  // namespace pagelend::agent
