#include "core/lender/reservations.h"

#include <algorithm>

namespace pagelend {
namespace {

/// However many owners ask, this many pages are on their way at most, which a link's queue holds.
constexpr size_t kMaxPromised = 192;
constexpr Duration kTerm = 4ms;

}  // namespace

size_t Reservations::grant(const Peer& owner, size_t wanted, size_t room, Time now) {
  std::erase_if(promises_, [&](const Promise& promise) {
    return promise.owner == owner || promise.end <= now;
  });
  size_t left = std::min(room, kMaxPromised);
  for (const Promise& promise : promises_) left -= std::min(left, promise.pages);
  const size_t pages = std::min(wanted, left);
  if (pages > 0) promises_.push_back({owner, pages, now + kTerm});
  return pages;
}

void Reservations::used(const Peer& owner, size_t pages) {
  const auto promise = std::ranges::find(promises_, owner, &Promise::owner);
  if (promise == promises_.end()) return;
  promise->pages -= std::min(promise->pages, pages);
  if (promise->pages == 0) promises_.erase(promise);
}

}  // namespace pagelend
