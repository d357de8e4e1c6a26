#include <sys/mman.h>

#include "agent/guards.h"
#include "agent/hooks.h"
#include "agent/link.h"

namespace pagelend::agent {
namespace {

using Kind = job::Call::Kind;

// With this flag alone, msync does nothing else.
bool has_locked_page(Range range) {
  return sys(SYS_msync, range.start, range.bytes(), MS_INVALIDATE) == -EBUSY;
}

}  // namespace

// Nothing is evicted between the node's forgetting the content and the kernel's. Paged memory is
// freed at once, since the node would not hear when the kernel took it.
long discard(const Session& session, Range range, int advice) {
  // The kernel stops at the first locked page, so the node must not forget what lies after it.
  if ((advice == MADV_FREE || advice == kInstallGuard) && has_locked_page(range)) {
    if (range.bytes() == kHalfBytes) return -EINVAL;
    const uintptr_t middle = round_down(range.start + range.bytes() / 2, kHalfBytes);
    const long low = discard(session, {range.start, middle}, advice);
    return low == -EINVAL ? low : discard(session, {middle, range.end}, advice);
  }
  return session.change_layout(range, {}, [&] {
    if (advice == kInstallGuard) {
      const long result = install_guard(range);
      if (result != -EINVAL) session.call(Kind::discard, range);
      return result;
    }
    const bool at_once = advice == MADV_FREE && session.call(Kind::discard, range) == 1;
    return advise(range, at_once ? MADV_DONTNEED : advice);
  });
}

long on_madvise(uintptr_t address, size_t bytes, int advice) {
  const auto pass_on = [&] { return sys(SYS_madvise, address, bytes, advice); };
  const Range range = pages_at(address, bytes);
  if (advice == kInstallGuard && bytes == 0) return install_guard(range);
  if (address % kHalfBytes != 0 || range.empty()) return pass_on();
  const auto pass_on_and_tell = [&](Kind kind) {
    const Session session;
    const long result = pass_on();
    if (result != -EINVAL) session.call(kind, range, advice);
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
    case MADV_WILLNEED:
      return pass_on_and_tell(Kind::will_need);
    case MADV_PAGEOUT:
      return pass_on_and_tell(Kind::page_out);
    default:
      return pass_on();
  }
}

long on_mlock2(uintptr_t address, size_t bytes, unsigned flags) {
  const Range range{round_down(address, kHalfBytes), round_up(address + bytes, kHalfBytes)};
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
