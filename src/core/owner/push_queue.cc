#include "core/owner/push_queue.h"

namespace pagelend {
namespace {

/// Time enough to find one lender dead and turn to the next, and well within a fault's 50 ms.
constexpr Duration kLongestStall = 15ms;
/// A frame takes about 5 µs to go back to the kernel, and thousands may wait.
constexpr size_t kMostDroppedAtOnce = 64;

}  // namespace

void PushQueue::queue(PageIndex index, Frame frame, Age age) {
  if (holds(index)) return;
  if (waiting_.empty() && sent_.empty()) stalled_since_ = first_failure_ = kNever;
  waiting_.emplace(index, Page{.frame = std::move(frame), .age = age});
  borrowing_.pushes.wake(*this);
}

std::optional<Peer> PushQueue::withdraw(PageIndex index) {
  waiting_.erase(index);
  const auto page = sent_.extract(index);
  if (page.empty()) return std::nullopt;
  return flights_.at(page.mapped().ticket).lender;
}

Frame PushQueue::held(PageIndex index) const {
  for (const Pages* pages : {&waiting_, &sent_}) {
    if (const auto found = pages->find(index); found != pages->end()) return found->second.frame;
  }
  return {};
}

size_t PushQueue::waiting_in_run(PageIndex index) const {
  return static_cast<size_t>(
      std::distance(waiting_.lower_bound(index), waiting_.upper_bound(index | (kRunPages - 1))));
}

bool PushQueue::waits_in_run(PageIndex index) const {
  const auto next = waiting_.lower_bound(index);
  return next != waiting_.end() && next->first / kRunPages == index / kRunPages;
}

bool PushQueue::push_some() {
  size_t dropped = 0;
  for (PageIndex from = most_overdue().value_or(cursor_); !waiting_.empty();) {
    if (dropped++ == kMostDroppedAtOnce) return true;
    auto next = waiting_.lower_bound(from);
    if (next == waiting_.end()) next = waiting_.begin();
    from = next->first;
    if (const std::optional<Peer> lender = choose_lender(from, next->second.age)) {
      send(*lender, next);
      break;
    }
    if (questions_.ask(waiting_.size(), next->second.age)) return false;
    waiting_.erase(next);
    unplaced(from);
  }
  questions_.start_over();
  return !waiting_.empty();
}

void PushQueue::send(const Peer& lender, Pages::iterator next) {
  const PageIndex run = next->first / kRunPages;
  const size_t each = borrowing_.memory.hosted_page_bytes();
  PushPages message{.set = set_, .shared = shared_};
  do {
    auto& [index, page] = *sent_.insert(waiting_.extract(next++)).position;
    page.version = next_version(index, lender);
    cipher_.encrypt_for_lender(
        {set_, index, page.version}, page.frame.bytes(),
        std::span(borrowing_.encrypted).subspan(message.pages.size() * each, each));
    message.pages.push_back({index, page.age});
    cursor_ = index;
  } while (message.pages.size() < kMaxPagesInMessage && next != waiting_.end() &&
           next->first / kRunPages == run && may_follow(lender, next->second.age));
  const Ticket ticket = borrowing_.pushes.send(
      *this, lender, message, std::span(borrowing_.encrypted).first(message.pages.size() * each));
  for (const auto& page : message.pages) sent_.at(page.index).ticket = ticket;
  flights_[ticket] = {lender, std::move(message.pages), borrowing_.context.now()};
}

void PushQueue::answered(Ticket ticket, uint8_t accepted) {
  if (questions_.answered(ticket, accepted)) return;
  const Flight& flight = flights_.at(ticket);
  for (size_t i = 0; i < flight.pages.size(); ++i) {
    const PageIndex index = flight.pages[i].index;
    const auto found = sent_.find(index);
    if (found == sent_.end() || found->second.ticket != ticket) continue;
    auto page = sent_.extract(found);
    if ((accepted >> i & 1U) != 0) {
      ++borrowing_.counters.pushed;
      placed(index, flight.lender, page.mapped().version);
      continue;
    }
    ++borrowing_.counters.refused;
    const uint8_t failures = ++page.mapped().failures;
    waiting_.insert(std::move(page));
    failed(index, flight.lender, failures);
  }
  stalled_since_ = accepted != 0 ? kNever : std::min(stalled_since_, flight.sent);
  first_failure_ = accepted != 0 ? kNever : std::min(first_failure_, borrowing_.context.now());
  give_up_if_stalled(flight.sent >= first_failure_);
  flights_.erase(ticket);
  if (!waiting_.empty()) borrowing_.pushes.wake(*this);
}

// A node that is cut off finds its lenders silent one after another, and whoever needs the pages'
// frames must not wait for that. But one late lender can have the whole window, and thousands of
// pages may wait behind it. So until a second try has failed, only the frames that are needed go.
void PushQueue::give_up_if_stalled(bool has_failed_again) {
  if (stalled_since_ > borrowing_.context.now() - kLongestStall) return;
  if (borrowing_.memory.awaited() == 0) return;
  to_give_up_ = has_failed_again ? waiting_.size() : borrowing_.memory.awaited();
  if (!give_up_.running()) give_up_some();
}

void PushQueue::give_up_some() {
  const size_t pages = std::min(to_give_up_, kMostDroppedAtOnce);
  for (size_t left = pages; left > 0 && !waiting_.empty(); --left) {
    unplaced(waiting_.extract(waiting_.begin()).key());
  }
  to_give_up_ = std::min(to_give_up_ - pages, waiting_.size());
  if (to_give_up_ > 0) give_up_.next_turn();
}

}  // namespace pagelend
