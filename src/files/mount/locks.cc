#include "files/mount/locks.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "files/mount/errors.h"

namespace pagelend::mount {
namespace {

/// The kernel tells of a holder's `close` only after that has returned.
constexpr Duration kWaitForRelease = 100ms;

}  // namespace

bool Locks::is_excluded(const Ledger::Opening& opening, int lock) const {
  return std::ranges::any_of(openings_.all(), [&](const Ledger::Opening* other) {
    return other->lock != 0 && (lock == LOCK_EX || other->lock == LOCK_EX) && other != &opening &&
           other->version.is_of_same_file(opening.version);
  });
}

bool Locks::is_interrupted(uint64_t request) const {
  return std::ranges::any_of(std::span(ledger_.interrupted).first(ledger_.used_desks),
                             [request](const auto& each) { return each == request; });
}

// As in the kernel, one lock is given up before another is taken.
void Locks::set(const fuse_in_header& request, const fuse_lk_in& wanted) {
  const int lock = wanted.lk.type == F_WRLCK ? LOCK_EX : LOCK_SH;
  std::unique_lock guard(mutex_);
  if (wanted.lk.type != F_UNLCK && openings_.at(wanted.fh).lock == lock) return;
  if (openings_.at(wanted.fh).lock.exchange(0) != 0) changed_.notify_all();
  if (wanted.lk.type == F_UNLCK) return;
  const WaitForOthers waiting(ENOLCK);
  const auto is_free = [&] { return !is_excluded(openings_.at(wanted.fh), lock); };
  if (request.opcode == FUSE_SETLK) {
    require(changed_.wait_for(guard, kWaitForRelease, is_free), EWOULDBLOCK);
  } else {
    changed_.wait(guard, [&] { return is_free() || is_interrupted(request.unique); });
    require(is_free(), EINTR);
  }
  openings_.at(wanted.fh).lock = lock;
}

void Locks::interrupt(uint64_t request) {
  const std::scoped_lock guard(mutex_);
  for (uint32_t desk = 0; desk < ledger_.used_desks; ++desk) {
    if (ledger_.desks.at(desk).header.unique == request) ledger_.interrupted.at(desk) = request;
  }
  changed_.notify_all();
}

void Locks::release(Ledger::Opening& opening) {
  const std::scoped_lock guard(mutex_);
  if (opening.lock.exchange(0) != 0) changed_.notify_all();
}

}  // namespace pagelend::mount
