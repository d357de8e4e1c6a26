#include "heap/unpaged/reservation.h"

namespace pagelend::pager {
namespace {

/// Dropping this many hosted pages takes about a millisecond.
constexpr size_t kMostDroppedAtOnce = 2048;

}  // namespace

Reservation::Reservation(Timers& timers, Quota& quota, Hooks hooks)
    : quota_(quota),
      hooks_(std::move(hooks)),
      grow_(timers, [this] { grow_a_slice(); }),
      revoke_(timers, [this] { std::function(hooks_.revoke)(); }) {
  quota_.reservations_.push_back(this);
}

Reservation::~Reservation() {
  is_firm_ ? quota_.change_firm(pages_, 0) : shrink(pages_);
  std::erase(quota_.reservations_, this);
}

bool Reservation::try_grow(size_t pages) {
  if (revoked_ || pages > quota_.spare()) return false;
  pages_ += pages;
  quota_.reserve(pages);
  return true;
}

void Reservation::grow(size_t pages, std::function<void(bool)> grown) {
  to_grow_ = pages;
  given_up_ = false;
  grown_ = std::move(grown);
  grow_a_slice();
}

void Reservation::grow_a_slice() {
  const size_t slice = std::min(to_grow_, quota_.memory_.free() + kMostDroppedAtOnce);
  const bool fits = !given_up_ && to_grow_ <= quota_.spare() && try_grow(slice);
  to_grow_ -= slice;
  if (fits && to_grow_ > 0) return grow_.next_turn();
  std::exchange(grown_, {})(fits);
}

void Reservation::shrink(size_t pages) {
  pages = std::min(pages, pages_);
  pages_ -= pages;
  if (pages > 0) quota_.unreserve(pages);
  // Whoever has given all up would not give up what came later, and that would block other
  // revocations.
  if (pages_ == 0 && is_growing()) given_up_ = true;
}

void Reservation::take_from(Reservation& other, size_t pages) {
  other.pages_ -= pages;
  pages_ += pages;
}

void Reservation::hold_firmly(size_t pages) {
  grow_.cancel();
  grown_ = {};
  if (!std::exchange(is_firm_, true)) quota_.make_firm(pages_);
  pages = std::min(pages, quota_.room_for_firm(pages_));
  quota_.change_firm(std::exchange(pages_, pages), pages);
}

void Reservation::revoke() {
  revoked_ = true;
  revoke_.soon();
}

}  // namespace pagelend::pager
