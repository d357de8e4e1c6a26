#include "core/owner/pushes.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxTries = 3;

}  // namespace

Pushes::Pushes(Borrowing& borrowing, const SetId& set, bool shared, PageCipher& cipher,
               Listener& listener)
    : borrowing_(borrowing), set_(set), shared_(shared), cipher_(cipher), listener_(listener) {}

Pushes::~Pushes() { borrowing_.pushes.leave(*this); }

void Pushes::push(PageIndex index, Frame frame, Age age) {
  if (holds(index)) return;
  waiting_.emplace(index, Page{.frame = std::move(frame), .age = age});
  borrowing_.pushes.wake(*this);
}

void Pushes::cancel(PageIndex index) {
  waiting_.erase(index);
  const auto page = sent_.extract(index);
  if (page.empty() || shared_) return;
  borrowing_.pushes.release(flights_.at(page.mapped().ticket).lender, set_, index);
}

Frame Pushes::held(PageIndex index) const {
  for (const Pages* pages : {&waiting_, &sent_}) {
    if (const auto found = pages->find(index); found != pages->end()) return found->second.frame;
  }
  return {};
}

bool Pushes::push_some() {
  std::optional<Peer> lender;
  auto next = waiting_.lower_bound(cursor_);
  while (!lender) {
    if (waiting_.empty()) {
      questions_.start_over();
      return false;
    }
    if (next == waiting_.end()) next = waiting_.begin();
    lender = choose_lender(next);
    if (lender) break;
    if (questions_.ask(waiting_.size(), next->second.age)) return false;
    ++borrowing_.counters.not_placed;
    next = waiting_.erase(next);
  }
  questions_.start_over();
  const PageIndex run = next->first / kRunPages;
  last_extent_ = {next->first / borrowing_.extent_pages, *lender};
  const size_t each = borrowing_.memory.hosted_page_bytes();
  PushPages message{.set = set_, .shared = shared_};
  do {
    auto& [index, page] = *sent_.insert(waiting_.extract(next++)).position;
    page.version = listener_.next_version(index, *lender);
    cipher_.encrypt_for_lender(
        {set_, index, page.version}, page.frame.bytes(),
        std::span(borrowing_.encrypted).subspan(message.pages.size() * each, each));
    message.pages.push_back({index, page.age});
    cursor_ = index;
  } while (message.pages.size() < kMaxPagesInMessage && next != waiting_.end() &&
           next->first / kRunPages == run && spend(*lender, next->second.age));
  const Ticket ticket = borrowing_.pushes.send(
      *this, *lender, message, std::span(borrowing_.encrypted).first(message.pages.size() * each));
  for (const auto& page : message.pages) sent_.at(page.index).ticket = ticket;
  flights_[ticket] = {*lender, std::move(message.pages)};
  return !waiting_.empty();
}

std::optional<Peer> Pushes::choose_lender(Pages::iterator first) {
  const auto& [index, page] = *first;
  if (last_extent_ && last_extent_->first == index / borrowing_.extent_pages &&
      spend(last_extent_->second, page.age)) {
    return last_extent_->second;
  }
  // In a full cluster, following neighbours would displace pages while earned places lie empty.
  std::optional<Peer> lender;
  if (!borrowing_.placement.full()) lender = listener_.lender_of_run(index);
  if (lender && spend(*lender, page.age)) return lender;
  const auto neighbours = std::distance(first, waiting_.upper_bound(index | (kRunPages - 1)));
  for (uint8_t draws = 0; draws < kMaxTries; ++draws) {
    lender = borrowing_.placement.draw(static_cast<size_t>(neighbours), page.age);
    if (!lender || spend(*lender, page.age)) return lender;
  }
  return std::nullopt;
}

bool Pushes::spend(const Peer& lender, Age age) {
  return borrowing_.links.health(lender) == Health::answering &&
         borrowing_.placement.spend(lender, age);
}

void Pushes::answered(Ticket ticket, uint8_t accepted) {
  if (questions_.answered(ticket, accepted)) return;
  const Flight flight = std::move(flights_.extract(ticket).mapped());
  for (size_t i = 0; i < flight.pages.size(); ++i) {
    const auto found = sent_.find(flight.pages[i].index);
    if (found == sent_.end() || found->second.ticket != ticket) continue;
    auto page = sent_.extract(found);
    if ((accepted >> i & 1U) != 0) {
      ++borrowing_.counters.pushed;
      listener_.placed(page.key(), flight.lender, page.mapped().version);
      continue;
    }
    ++borrowing_.counters.refused;
    if (++page.mapped().tries == kMaxTries) {
      ++borrowing_.counters.not_placed;
      continue;
    }
    waiting_.insert(std::move(page));
  }
  if (!waiting_.empty()) borrowing_.pushes.wake(*this);
}

}  // namespace pagelend
