#include "heap/limits/rivals.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace pagelend::pager {
namespace {

/// A job's processes must die, and the file system must commit, before its space can be used.
constexpr Duration kTimeToFree = 15s;
constexpr Duration kBetweenWarnings = 1h;

}  // namespace

Rivals::Entry::Entry(Rivals& rivals, uid_t user, JobStatus& status, Scratch& scratch)
    : rivals_(rivals),
      user_(user),
      status_(status),
      scratch_(scratch),
      place_(rivals.entries_.insert(rivals.entries_.end(), this)) {
  scratch.on_full([this](Duration waited) { return make_room_on_disk(waited); });
  status.crowds_node = [this] { return crowds_node(); };
}

bool Rivals::Entry::make_room_on_disk(Duration waited) {
  const Time now = rivals_.timers_.now();
  if (has_lost_ || now < rivals_.freed_by_) return !has_lost_;
  if (waited < rivals_.full_disk_wait) {
    if (warned_ != kNever && now < warned_ + kBetweenWarnings) return true;
    warned_ = now;
    status_.note("it waited for room in its node's backing store");
    status_.warn(
        fmt::format("This node's backing store is full. The job waits up to {} s for room",
                    std::chrono::ceil<std::chrono::seconds>(rivals_.full_disk_wait).count()));
    return true;
  }
  Entry& largest = rivals_.with_most(&Entry::disk_pages);
  Entry& loser = largest.disk_pages() > 0 ? largest : *this;
  loser.has_lost_ = true;
  rivals_.freed_by_ = now + kTimeToFree;
  if (&loser == this) return false;
  loser.status_.fail(
      "its node's backing store is full, and it was the largest job of the user who had most "
      "there");
  return true;
}

bool Rivals::Entry::crowds_node() const {
  size_t stuck = 0;
  for (const Entry* entry : rivals_.entries_) stuck += entry->stuck_pages();
  return stuck > rivals_.memory_pages_ / 2 && &rivals_.with_most(&Entry::stuck_pages) == this;
}

Rivals::Entry& Rivals::with_most(size_t (Entry::*amount)() const) const {
  std::map<uid_t, size_t> by_user;
  for (const Entry* entry : entries_) by_user[entry->user_] += (entry->*amount)();
  return **std::ranges::max_element(entries_, {}, [&](const Entry* entry) {
    return std::tuple(by_user[entry->user_], entry->user_, (entry->*amount)());
  });
}

}  // namespace pagelend::pager
