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
  status.must_await_disk = [this] { return must_await_disk(); };
}

// If other programs have taken most of the room, a job is not to blame for what it has.
size_t Rivals::Entry::disk_pages() const {
  const auto is_over_quota = [](const Entry* each) {
    return each->waiting_pages() > 0 && each->scratch_.counters().is_over_quota;
  };
  const bool is_to_blame = rivals_.disk_.temporary_bytes() >= room_bytes_ / 2 ||
                           std::ranges::any_of(rivals_.entries_, is_over_quota);
  return is_to_blame && !has_lost_ ? scratch_.counters().live_pages : 0;
}

// Victims that cannot be written would take all of the memory in the end. A job that has only a few
// of them goes on, since it may need nothing but to read.
bool Rivals::Entry::must_await_disk() const {
  if (waiting_pages() == 0) return false;
  size_t pages = 0;
  size_t jobs = 0;
  for (const Entry* entry : rivals_.entries_) {
    pages += entry->waiting_pages();
    jobs += entry->waiting_pages() > 0 ? 1 : 0;
  }
  return pages > rivals_.memory_pages_ / 4 && waiting_pages() * jobs >= pages;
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
  Entry& loser = largest.disk_pages() > 0 ? largest : rivals_.with_most(&Entry::waiting_pages);
  const bool is_largest = loser.disk_pages() > 0;
  loser.has_lost_ = true;
  rivals_.freed_by_ = now + kTimeToFree;
  if (&loser == this) return false;
  loser.status_.fail(
      !is_largest
          ? "its node's backing store is full, and it had most to write there"
          : "its node's backing store is full, and it was the largest job of the user who had most "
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
