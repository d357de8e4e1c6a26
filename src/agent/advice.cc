#include <sys/mman.h>
#include <sys/prctl.h>

#include "agent/files.h"
#include "agent/grant.h"
#include "agent/guards.h"
#include "agent/hooks.h"
#include "agent/line_reader.h"
#include "agent/link.h"

namespace pagelend::agent {
namespace {

using Kind = job::Call::Kind;

// The kernel stops at the first mapping that refuses, so the node must not forget what lies after
// it. The discard tells the node, and takes away what that has put in the guard's place meanwhile.
long guard(Range range) {
  const long result = install_guard(range);
  if (result == 0 || result == -ENOMEM) {
    advise(range, MADV_DONTNEED);
    return install_guard(range);
  }
  if (range.bytes() == kOsPageBytes) return result;
  const uintptr_t middle = round_down(range.start + range.bytes() / 2, kOsPageBytes);
  const long low = guard({range.start, middle});
  return low == 0 || low == -ENOMEM ? guard({middle, range.end}) : low;
}

}  // namespace

// Nothing is evicted between the node's forgetting the content and the kernel's. What the kernel
// has agreed to free is emptied at once, since the node would not hear when the kernel took it.
long discard(const Session& session, Range range, int advice) {
  if (advice == MADV_FREE || advice == kInstallGuard) unshare_heap(session, range);
  if (advice == kInstallGuard) line_reader.guarded.add(range);
  job::Grant& grant = own_grant();
  grant.discard_start = range.start;
  grant.discard_end = range.end;
  const long discarded = session.change_layout(range, {}, [&] {
    if (advice == kInstallGuard) return guard(range);
    const long result = advise(range, advice);
    if (advice == MADV_FREE && result == 0) advise(range, MADV_DONTNEED);
    return result;
  });
  grant.discard_end = 0;
  return discarded;
}

long on_madvise(uintptr_t address, size_t bytes, int advice) {
  const auto pass_on = [&] { return sys(SYS_madvise, address, bytes, advice); };
  const Range range = pages_at(address, bytes);
  if (advice == kInstallGuard && bytes == 0) return install_guard(range);
  if (address % kOsPageBytes != 0 || range.empty()) return pass_on();
  const auto pass_on_and_tell = [&](Kind kind) {
    const Session session;
    if (advice == MADV_WIPEONFORK) unshare_heap(session, range);
    const long result = pass_on();
    const bool matters = !session.is_granted() || kind != Kind::will_need;
    if (result != -EINVAL && matters) session.call(kind, range, advice);
    return result;
  };
  switch (advice) {
    case MADV_DONTNEED:
    case MADV_DONTNEED_LOCKED:
    case MADV_FREE:
    case kInstallGuard:
      return discard(Session(), range, advice);
    case MADV_DONTFORK:
    case MADV_DOFORK:
    case MADV_WIPEONFORK:
    case MADV_KEEPONFORK:
      return pass_on_and_tell(Kind::on_fork);
    // Some kernels forget that a page is write-protected when they merge it with its like.
    case MADV_MERGEABLE:
      return 0;
    case MADV_WILLNEED:
      return pass_on_and_tell(Kind::will_need);
    case MADV_PAGEOUT:
      return pass_on_and_tell(Kind::page_out);
    default:
      return pass_on();
  }
}

long on_prctl(int option, long a, long b, long c, long d) {
  if (option == PR_SET_SECCOMP) attach_now();
  return sys(SYS_prctl, option, option == kSetMemoryMerge ? 0 : a, b, c, d);
}

long on_mlock2(uintptr_t address, size_t bytes, unsigned flags) {
  const Range range{round_down(address, kOsPageBytes), round_up(address + bytes, kOsPageBytes)};
  if (!range.empty() && Session().call(Kind::lock, range) == 0) return 0;
  return sys(SYS_mlock2, address, bytes, flags);
}

long on_mlockall(int flags) {
  if ((flags & (MCL_CURRENT | MCL_FUTURE)) == 0 ||
      (flags & ~(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)) != 0) {
    return -EINVAL;
  }
  note("mlockall locked nothing: the program's memory stayed paged");
  return 0;
}

}  // namespace pagelend::agent
