#include "sim/paging/fake_process.h"

#include "sim/world/dice.h"

namespace pagelend::sim {

using pager::KernelMessage;
using Kind = KernelMessage::Kind;

FakeProcess::FakeProcess(World& world, Verdict& verdict, Pace pace, size_t os_pages,
                         size_t& frames_in_use)
    : threads(world, pace),
      world_(world),
      verdict_(verdict),
      late_events_(pace.late_events),
      frames_in_use_(frames_in_use),
      pages_(os_pages) {
  pages_.front() = {.is_mapped = true, .is_watched = true};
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
    KernelMessage message;
    message.fault = {address, write, page.frame != nullptr, thread};
    co_await wait_in(faults_, message);
  }
  if (write) unshare(page);
}

void FakeProcess::map(Range range) {
  std::ranges::fill(pages(range), OsPage{.is_mapped = true,
                                         .mapping = static_cast<uint8_t>(below(world_.random, 3))});
}

bool FakeProcess::clear(Range range) {
  const bool watched = std::ranges::any_of(pages(range), &OsPage::is_watched);
  std::ranges::fill(pages(range), OsPage{});
  return watched;
}

Task FakeProcess::unmap(Range range, bool maps_again) {
  const bool watched = clear(range);
  if (maps_again) map(range);
  if (!watched) co_return;
  ++changing_;
  co_await report(Kind::unmap, range);
}

Task FakeProcess::fail_to_unmap(Range range) {
  if (std::ranges::none_of(pages(range), &OsPage::is_watched)) co_return;
  verdict_.probe("kernel: unmap failed");
  ++changing_;
  co_await report(Kind::unmap, range);
}

// This event alone comes before its change.
Task FakeProcess::discard(Range range) {
  ++changing_;
  co_await report(Kind::discard, range);
  co_await threads.yield();
  for (OsPage& page : pages(range)) {
    page.frame.reset();
    page.expected.reset();
    page.is_protected = false;
  }
}

Task FakeProcess::remap(Range from, Range to, bool is_raw) {
  const OsPage added{.is_mapped = true,
                     .is_watched = true,
                     .mapping = at(from.start).mapping,
                     .is_unpaged = is_raw || at(from.end - 1).is_unpaged};
  if (to.start == from.start) {
    std::ranges::fill(pages({from.end, to.end}), added);
    co_return;
  }
  const bool replaces = clear(to);
  std::ranges::fill(pages(to), added);
  std::ranges::move(pages(from), pages(to).begin());
  clear(from);
  // A mapping that has moved merges with no neighbour.
  uint8_t mapping = 0;
  while (mapping == at(to.start - 1).mapping || mapping == at(to.end).mapping) ++mapping;
  for (OsPage& page : pages(to)) page.mapping = mapping;
  changing_ += replaces ? 3 : 2;
  if (replaces) co_await report(Kind::unmap, to);
  co_await report(Kind::move, from, to.start);
  co_await report(Kind::unmap, from);
}

// The child must not use what another thread was changing, since it cannot tell how far that got.
Task FakeProcess::fork(FakeProcess& child, int number) {
  for (size_t i = 1; i < pages_.size(); ++i) {
    OsPage& page = child.pages_[i] = pages_[i];
    page.users = 0;
    page.is_usable &= !page.is_being_discarded;
    if (page.frame && page.frame->pins + page.frame->references > 0) child.unshare(page);
  }
  ++changing_;
  ++forking_;
  co_await report(Kind::fork, Range(), 0, number);
  co_await threads.sleep(1ns);
  while (latch_holds_ > 0) co_await latch_opened_.wait();
  --forking_;
}

// Linux unlocks the mappings before it queues the event, so another thread's can overtake it.
Task FakeProcess::report(Kind kind, Range range, uintptr_t to, int child) {
  const uint64_t number = ++changes_made_;
  if (kind != Kind::discard && chance(world_.random, late_events_))
    co_await threads.sleep(between(world_.random, 0ns, 300us));
  co_await threads.yield();
  if (number < std::exchange(last_reported_, number)) verdict_.probe("kernel: event overtaken");
  const KernelMessage message{.kind = kind, .range = range, .to = to, .child = child};
  co_await wait_in(events_, message);
  --changing_;
}

void FakeProcess::kill() {
  threads.kill();
  faults_.clear();
  events_.clear();
  pages_.clear();
  changing_ = forking_ = 0;
}

bool FakeProcess::has_unread() const {
  return !events_.empty() || !std::ranges::all_of(faults_, &Waiter::is_read);
}

std::optional<KernelMessage> FakeProcess::read() {
  const auto fault = std::ranges::find(faults_, false, &Waiter::is_read);
  if (fault != faults_.end()) {
    fault->is_read = true;
    return fault->message;
  }
  if (events_.empty()) return std::nullopt;
  const Waiter event = events_.front();
  events_.pop_front();
  threads.make_ready(event.thread);
  return event.message;
}

void FakeProcess::wake(Range range) {
  std::erase_if(faults_, [&](const Waiter& waiter) {
    if (!range.contains(waiter.message.fault.address)) return false;
    threads.make_ready(waiter.thread);
    return true;
  });
}

void FakeProcess::interrupt() {
  if (faults_.empty()) return;
  verdict_.probe("kernel: fault withdrawn");
  const auto waiter =
      faults_.begin() + static_cast<ptrdiff_t>(below(world_.random, faults_.size()));
  threads.make_ready(waiter->thread);
  faults_.erase(waiter);
}

void FakeProcess::release_latch() {
  if (--latch_holds_ == 0) latch_opened_.notify();
}

}  // namespace pagelend::sim
