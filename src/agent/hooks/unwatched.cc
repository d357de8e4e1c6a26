#include "agent/hooks/unwatched.h"

#include <sys/mman.h>

#include "agent/attaching/link.h"
#include "agent/base/apart.h"
#include "agent/base/proc_file.h"
#include "agent/evicting/move_turn.h"
#include "agent/hooks/arena.h"

namespace pagelend::agent {
namespace {

constinit bool loses_watch = false;

long protect(Range range, int protection) {
  return between_evictions(
      [=] { return sys(SYS_mprotect, range.start, range.bytes(), protection); });
}

// Memory without access is not held against the limit of data, which mprotect would meet too late.
bool may_add_data(size_t bytes) {
  const long trial = sys(SYS_mmap, 0, bytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return !failed(trial) && !failed(sys(SYS_munmap, trial, bytes));
}

}  // namespace

bool moves_lose_watch() { return loses_watch; }

// Pages can leave most safely from there: see remapping.h.
void learn_of_moves() {
  loses_watch = process->control->remapping.is_on != 0;
  if (loses_watch) place_all_in_arena();
}

void expect_move(Range from, uintptr_t to) {
  if (!loses_watch || process->control == nullptr) return;
  process->control->remapping.moving_to = to;
  process->control->remapping.moving = from;
}

// Nothing at all would tell of MREMAP_DONTUNMAP, so that fails as it did before Linux 5.7.
UnwatchedMove::UnwatchedMove(const Session& session, Range from, size_t new_bytes, int flags)
    : range_(from) {
  const bool may_move = (flags & ~MREMAP_MAYMOVE) != 0 || new_bytes > from.bytes();
  if (!loses_watch || (flags & MREMAP_MAYMOVE) == 0 || !may_move) return;
  if ((flags & MREMAP_DONTUNMAP) != 0) {
    refusal_ = -EINVAL;
  } else if (process->control == nullptr || is_orphan()) {
    refusal_ = -ENOMEM;
  } else if (!session.is_granted()) {
    refusal_ = close(session, new_bytes);
  }
}

// The kernel moves no range that has several protections either.
long UnwatchedMove::close(const Session& session, size_t new_bytes) {
  std::optional<int> protection;
  bool has_several = false;
  bool is_known = false;
  const auto note = [&](const OwnMapping& mapping) {
    is_known = true;
    if (mapping.range.overlaps(range_) && !mapping.has_file) {
      has_several |= protection.value_or(mapping.protection) != mapping.protection;
      protection = mapping.protection;
    }
    return mapping.range.end < range_.end;
  };
  if (!try_apart([&] { for_each_mapping(note); }, -1, &session) || !is_known) return -ENOMEM;
  if (!protection) return 0;
  if (has_several) return -EFAULT;
  if (new_bytes > range_.bytes() && (*protection & PROT_WRITE) != 0 &&
      !may_add_data(new_bytes - range_.bytes())) {
    return -ENOMEM;
  }
  protection_ = *protection;
  const long closed = protect(range_, PROT_NONE);
  return closed == -ENOMEM ? -EFAULT : closed;
}

UnwatchedMove::~UnwatchedMove() {
  if (!loses_watch || process->control == nullptr) return;
  if (!process->control->remapping.moving.empty()) await_reading();
  process->control->remapping.moving = {};
  if (protection_ == PROT_NONE) return;
  // No node has watched it.
  if (is_orphan()) await_end_of_job();
  if (failed(protect(range_, protection_)) && refusal_ == 0)
    give_up("memory that it has moved could not get its access back; see ulimit -d");
}

}  // namespace pagelend::agent
