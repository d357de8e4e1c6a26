#include "sim/paging/fake_process.h"

#include "sim/world/dice.h"

namespace pagelend::sim {

FakeProcess::FakeProcess(World& world, Verdict& verdict, Pace pace, size_t os_pages,
                         size_t& frames_in_use, job::Stripes stripes)
    : threads(world, pace),
      stripes(stripes),
      world_(world),
      verdict_(verdict),
      late_events_(pace.late_events),
      frames_in_use_(frames_in_use),
      pages_(os_pages) {
  pages_.front() = {.is_mapped = true, .is_watched = true};
  if (stripes.lanes != 0) at(job::kFirstAnchor.start) = pages_.front();
  for (uint8_t place = 0; place <= stripes.lanes; ++place) userfaults.emplace_back(*this, place);
}

OsPage& FakeProcess::at(uintptr_t address) {
  const size_t index = (address - kDoorbell.start) / kOsPageBytes;
  return index < pages_.size() ? pages_[index] : outside_;
}

void FakeProcess::unshare(OsPage& page) {
  if (page.frame.use_count() == 1) return;
  const auto shared = std::exchange(page.frame, new_frame());
  page.frame->words = shared->words;
}

Task FakeProcess::fault_in(uintptr_t address, bool write, pid_t thread) {
  OsPage& page = at(address);
  while (!page.frame || (write && page.is_protected)) {
    PL_CHECK(page.is_watched);
    uffd_msg message{.event = UFFD_EVENT_PAGEFAULT};
    message.arg.pagefault.address = address;
    message.arg.pagefault.flags =
        (write ? UFFD_PAGEFAULT_FLAG_WRITE : 0U) | (page.frame ? UFFD_PAGEFAULT_FLAG_WP : 0U);
    message.arg.pagefault.feat.ptid = static_cast<uint32_t>(thread);
    co_await watcher_at(address).wait(message);
  }
  if (write) unshare(page);
}

void FakeProcess::map(Range range) {
  std::ranges::fill(pages(range), OsPage{.is_mapped = true,
                                         .mapping = static_cast<uint8_t>(below(world_.random, 3))});
}

Range FakeProcess::first_piece(Range range) {
  Range piece{range.start, range.start};
  while (piece.end < range.end && at(piece.end).watcher == at(range.start).watcher)
    piece.end += kOsPageBytes;
  return piece;
}

FakeProcess::Watchers FakeProcess::begin_events(Range range) {
  Watchers watchers;
  for (const OsPage& page : pages(range)) {
    if (!page.is_watched || std::ranges::count(watchers, page.watcher) > 0) continue;
    watchers.push_back(page.watcher);
    ++userfaults[page.watcher].changing;
  }
  return watchers;
}

// Each watcher hears of the whole range.
Task FakeProcess::report_unmap(Watchers watchers, Range range) {
  if (watchers.size() > 1) verdict_.probe("kernel: unmap on several lanes");
  const uffd_msg event{.event = UFFD_EVENT_UNMAP, .arg = {.remove = {range.start, range.end}}};
  for (const uint8_t watcher : watchers) {
    if (watcher != watchers.front() && chance(world_.random, late_events_)) {
      contested = range.start;
      co_await threads.sleep(between(world_.random, 0ns, 3ms));
    }
    co_await report(watcher, event);
  }
}

Task FakeProcess::unmap(Range range, bool maps_again) {
  const Watchers watchers = begin_events(range);
  maps_again ? map(range) : clear(range);
  const auto unmapping = unmapping_.insert(unmapping_.end(), range);
  co_await report_unmap(watchers, range);
  unmapping_.erase(unmapping);
}

bool FakeProcess::is_being_unmapped(Range range) const {
  return std::ranges::any_of(unmapping_, [range](Range each) { return each.overlaps(range); });
}

Task FakeProcess::fail_to_unmap(Range range) {
  verdict_.probe("kernel: unmap failed");
  co_await report_unmap(begin_events(range), range);
}

// These events alone come before their change, and each is counted only in its turn.
Task FakeProcess::discard(Range range) {
  for (Range piece; !range.empty(); range.start = piece.end) {
    piece = first_piece(range);
    const uffd_msg event{.event = UFFD_EVENT_REMOVE, .arg = {.remove = {piece.start, piece.end}}};
    co_await report(begin_events(piece).front(), event);
    co_await threads.yield();
    for (OsPage& page : pages(piece)) {
      page.frame.reset();
      page.expected.reset();
      page.is_protected = false;
    }
  }
}

Task FakeProcess::remap(Range from, Range to, bool is_raw) {
  const OsPage added{.is_mapped = true,
                     .is_watched = true,
                     .watcher = at(from.end - 1).watcher,
                     .mapping = at(from.start).mapping,
                     .is_unpaged = is_raw || at(from.end - 1).is_unpaged};
  if (to.start == from.start) {
    std::ranges::fill(pages({from.end, to.end}), added);
    co_return;
  }
  PL_CHECK(first_piece(from) == from);
  const Watchers replaced = begin_events(to);
  userfaults[added.watcher].changing += 2;
  std::ranges::fill(pages(to), added);
  std::ranges::move(pages(from), pages(to).begin());
  clear(from);
  // A mapping that has moved merges with no neighbour.
  uint8_t mapping = 0;
  while (mapping == at(to.start - 1).mapping || mapping == at(to.end).mapping) ++mapping;
  for (OsPage& page : pages(to)) page.mapping = mapping;
  const uffd_msg moved{.event = UFFD_EVENT_REMAP,
                       .arg = {.remap = {from.start, to.start, from.bytes()}}};
  co_await report_unmap(replaced, to);
  co_await report(added.watcher, moved);
  co_await report_unmap(Watchers(1, added.watcher), from);
}

// The child must not use what another thread was changing, since it cannot tell how far that got.
Task FakeProcess::fork(FakeProcess& child) {
  for (size_t i = 1; i < pages_.size(); ++i) {
    OsPage& page = child.pages_[i] = pages_[i];
    page.users = 0;
    page.is_usable &= !page.is_being_discarded;
    if (page.frame && page.frame->pins + page.frame->references > 0) child.unshare(page);
  }
  // Each lane also watches an anchor above all else.
  Watchers watchers = begin_events({kDoorbell.start, addresses().end});
  for (uint8_t place = 0; place <= stripes.lanes; ++place) {
    if (std::ranges::count(watchers, place) > 0) continue;
    watchers.push_back(place);
    ++userfaults[place].changing;
  }
  ++forking_;
  for (const uint8_t place : watchers) {
    const auto number = static_cast<uint32_t>(child.userfaults[place].number());
    const uffd_msg event{.event = UFFD_EVENT_FORK, .arg = {.fork = {number}}};
    co_await report(place, event);
  }
  co_await threads.sleep(1ns);
  while (latch_holds_ > 0) co_await latch_opened_.wait();
  --forking_;
}

// Linux unlocks the mappings before it queues the event, so another thread's can overtake it.
Task FakeProcess::report(uint8_t watcher, uffd_msg event) {
  const uint64_t number = ++changes_made_;
  if (event.event != UFFD_EVENT_REMOVE && chance(world_.random, late_events_))
    co_await threads.sleep(between(world_.random, 0ns, 300us));
  co_await threads.yield();
  if (number < std::exchange(last_reported_, number)) verdict_.probe("kernel: event overtaken");
  co_await userfaults[watcher].wait(event);
  --userfaults[watcher].changing;
}

void FakeProcess::kill() {
  threads.kill();
  std::ranges::for_each(userfaults, &FakeUserfault::clear);
  pages_.clear();
  forking_ = 0;
}

void FakeProcess::interleave() {
  was_called = true;
  if (Fiber::is_running()) return Fiber::may_pause();
  threads.overlap();
  overlap_shards();
}

void FakeProcess::dwell_on(uintptr_t address) {
  if (!Fiber::is_running() || at(address).users > 0) return;
  contested = address;
  Fiber::may_pause(20);
  contested = 0;
}

void FakeProcess::release_latch() {
  if (--latch_holds_ == 0) latch_opened_.notify();
}

}  // namespace pagelend::sim
