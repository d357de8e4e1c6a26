#include <sys/mman.h>
#include <sys/prctl.h>

#include "agent/attaching/identity.h"
#include "agent/evicting/crew.h"
#include "agent/evicting/move_turn.h"
#include "agent/files/anchors.h"
#include "agent/files/files.h"
#include "agent/files/raw_reads.h"
#include "agent/filter/filters.h"
#include "agent/hooks/core_limit.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/own_stacks.h"
#include "agent/hooks/slices.h"
#include "agent/hooks/split_remap.h"
#include "agent/lines/lines.h"

namespace pagelend::agent {
namespace {

using Kind = job::Call::Kind;

constexpr timespec kPause{.tv_nsec = 500'000};

// A thread may discard its stack right up to its last frame, below which the hook has its own.
size_t bytes_below_frames(Range range, const void* frame) {
  constexpr size_t kHookBytes = 512;
  const auto top = reinterpret_cast<uintptr_t>(frame);
  if (range.end > top + kHookBytes || range.end <= top - kHookBytes) return range.bytes();
  return std::max(round_down(top - kHookBytes, kOsPageBytes), range.start) - range.start;
}

// No fork starts during a session. One that has started may wait for a lock whose holder waits for
// a session, so this must not wait for long.
bool forks_end_soon(const Session& /*session*/) {
  for (int left = 10; left > 0 && process->forks > 0; --left) sys(SYS_nanosleep, &kPause, nullptr);
  return process->forks == 0 || is_orphan();
}

// The kernel takes some advice only for anonymous memory, and would take a paged file for that.
void show_true_kind(const Session& session, Range range) {
  if (may_hold_paged_file(range) && has_anchor_in(range)) unpage_files(session, range);
}

long advise_and_tell(const Session& session, Range range, int advice, Kind kind) {
  const auto give = [=] { return advise(range, advice); };
  const long result = kind == Kind::on_fork ? between_evictions(give) : give();
  const bool matters = !session.is_granted() || kind != Kind::will_need;
  if (result != -EINVAL && matters) session.call(kind, range, advice);
  return result;
}

// The node reads the advice some time after a fork has copied the memory, and before it returns.
// No hook sees a raw fork, so the node answers each of the two calls only when it has done that.
long advise_between_forks(Range range, int advice) {
  for (;; sys(SYS_nanosleep, &kPause, nullptr)) {
    const Session session;
    if (!forks_end_soon(session)) continue;
    if (advice == MADV_WIPEONFORK) show_true_kind(session, range);
    if (!session.is_granted()) session.call(Kind::on_fork, {});
    return advise_and_tell(session, range, advice, Kind::on_fork);
  }
}

}  // namespace

// Nothing is evicted between the node's forgetting the content and the kernel's. What the kernel
// has agreed to free is reclaimed at once, since the node would not hear when the kernel took it.
// That leaves a page that is pinned or shared, which the node must find again.
long discard(const Session& session, Range range, int advice) {
  if (advice == MADV_FREE) show_true_kind(session, range);
  reserve_for_discard(session, range);
  job::Grant& grant = own_grant();
  grant.discard_start = range.start;
  grant.discard_end = range.end;
  const long discarded = session.change_layout(range, {}, [=] {
    const long result = advise(range, advice);
    if (advice == MADV_FREE && result == 0) advise(range, MADV_PAGEOUT);
    return result;
  });
  // The call returns as soon as its event is read, and the node must still find that it was ours.
  if (session.is_granted()) await_reading();
  grant.discard_end = 0;
  if (advice == MADV_FREE && !session.is_granted()) session.call(Kind::search, range);
  if (discarded == 0) unpin_discarded(session, range);
  return discarded;
}

long on_madvise(uintptr_t address, size_t bytes, int advice) {
  // The kernel lets a page that the node installs replace a guard. A program asks whether there
  // are guards by an empty range, so that is refused too.
  if (advice == kInstallGuard) return -EINVAL;
  const auto pass_on = [&] { return pass_filter(SYS_madvise, address, bytes, advice); };
  const auto advise_part = [&](uintptr_t at, size_t part) {
    return advise(pages_at(at, part), advice);
  };
  const auto discard_part = [&](uintptr_t at, size_t part) {
    return discard(Session(), pages_at(at, part), advice);
  };
  const Range range = pages_at(address, bytes);
  if (address % kOsPageBytes != 0 || range.empty()) return pass_on();
  const WithoutLines cleared(range);
  if (advice == MADV_DONTDUMP || advice == MADV_DONTFORK) note_mark();
  switch (advice) {
    case MADV_DONTDUMP:
    case MADV_DODUMP: {
      const SignalsBlocked signals;
      return past_barrier(pass_on);
    }
    case MADV_DONTNEED:
    case MADV_DONTNEED_LOCKED:
    case MADV_FREE:
      return in_slices(address, bytes_below_frames(range, __builtin_frame_address(0)),
                       discard_part);
    case MADV_POPULATE_READ:
    case MADV_POPULATE_WRITE:
      return in_slices(address, bytes, advise_part);
    case MADV_DONTFORK:
    case MADV_DOFORK:
    case MADV_WIPEONFORK:
    case MADV_KEEPONFORK:
      return advise_between_forks(range, advice);
    // Some kernels forget that a page is write-protected when they merge it with its like.
    case MADV_MERGEABLE:
      return 0;
    case MADV_WILLNEED:
      return advise_and_tell(Session(), range, advice, Kind::will_need);
    case MADV_PAGEOUT:
      return advise_and_tell(Session(), range, advice, Kind::page_out);
    default:
      return pass_on();
  }
}

// Stubs make system calls too.
void before_own_filter() {
  expect_raw_reads();
  const WithoutScouts for_good;
  bar_runners();
  end_lines();
  leave_counting_to_node(Session());
  await_look_at_identity();
  await_crews_end();
}

long on_prctl(int option, long a, long b, long c, long d) {
  if (option == PR_SET_DUMPABLE) return on_set_dumpable(a);
  if (option == PR_GET_DUMPABLE) return on_get_dumpable();
  if (option == PR_SET_CHILD_SUBREAPER && a != 0) before_inheriting_orphans();
  if (option == PR_SET_SECCOMP) before_own_filter();
  return sys(SYS_prctl, option, option == kSetMemoryMerge ? 0 : a, b, c, d);
}

}  // namespace pagelend::agent
