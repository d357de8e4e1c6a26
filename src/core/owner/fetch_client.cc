#include "core/owner/fetch_client.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxTries = 5;
constexpr Duration kLongestQueue = 50ms;

}  // namespace

FetchClient::FetchClient(Context& context, Links& links, size_t page_bytes, OwnerCounters& counters)
    : context_(context),
      links_(links),
      plain_(page_bytes),
      counters_(counters),
      send_(context.timers, [this] { send_ready(); }),
      ask_again_(context.timers, [this] { ask_again(); }) {
  requests_.min_load_factor(0.05F);  // Looking for late requests visits every bucket.
  context.router.on<FetchedPages>(
      [this](const Peer& from, auto& reply, Bytes payload) { receive(from, reply, payload); });
  links.inward.wakes(send_);
  links.listeners.emplace_back([this](const Peer& peer, Health now) { health_fell(peer, now); });
}

Ticket FetchClient::ask(Asker& asker, const Peer& lender, const SetId& set, PageIndex index,
                        uint64_t version, bool urgent) {
  if (++last_ticket_ == 0) ++last_ticket_;
  requests_[last_ticket_] = {&asker, lender, set, index, version, kNever, 0};
  if (urgent) {
    hurry(last_ticket_);
  } else {
    std::deque<Ticket>& held = held_for_[lender];
    if (held.empty()) turns_.push_back(lender);
    held.push_back(last_ticket_);
    ++held_;
    send_.soon();
  }
  return last_ticket_;
}

// A fault that congestion holds back until its deadline goes to the disk.
void FetchClient::hurry(Ticket ticket) {
  hurried_.push_back(ticket);
  release_hurried();
}

void FetchClient::release_hurried() {
  for (; !hurried_.empty() && links_.inward.has_room_for_fault(); hurried_.pop_front()) {
    release(hurried_.front());
  }
}

void FetchClient::release(Ticket ticket) {
  const auto found = requests_.find(ticket);
  if (found != requests_.end() && found->second.tries == 0) make_ready(ticket, found.value());
}

void FetchClient::settle() {
  if (landing_ != nullptr) landing_->settle();
}

void FetchClient::make_ready(Ticket ticket, Request& request) {
  if (request.tries++ == 0) {
    window_.sent(1);
    if (landing_ != nullptr) landing_->expect(ticket, request.asker->cipher(), request.name());
  }
  request.sent = kNever;
  ready_.push_back(ticket);
  send_.soon();
}

// Each message wakes a lender, which costs both sides as much as several pages do. So a lender gets
// a whole run's worth in its turn, even somewhat past the window's edge. Taking turns also makes
// several lenders work for one stream.
void FetchClient::release_held() {
  for (; !turns_.empty() && window_.open(); turns_.pop_front()) {
    const auto lender = held_for_.find(turns_.front());
    std::deque<Ticket>& held = lender->second;
    const size_t full = ready_.size() + kRunPages;
    for (; !held.empty() && ready_.size() < full && window_.ajar(); held.pop_front(), --held_) {
      release(held.front());
    }
    held.empty() ? void(held_for_.erase(lender)) : turns_.push_back(lender->first);
  }
}

void FetchClient::send_ready() {
  release_hurried();
  if (window_.wide_open(held_)) release_held();
  send_.cancel();
  while (!ready_.empty()) {
    // Each pass takes the first request and those that can share its message.
    const Request* first = nullptr;
    message_.pages.clear();
    std::erase_if(ready_, [&](Ticket ticket) {
      const auto found = requests_.find(ticket);
      if (found == requests_.end()) return true;
      Request& request = found.value();
      if (first == nullptr) first = &request;
      if (request.lender != first->lender || request.set != first->set ||
          message_.pages.size() == FetchPages::kMaxPages) {
        return false;
      }
      request.sent = context_.now();
      message_.pages.push_back({ticket, request.index});
      return true;
    });
    if (first == nullptr) break;
    message_.set = first->set;
    context_.router.send(first->lender, message_);
    links_.asked(first->lender);
    ask_again_.no_later_than(context_.now() + links_.patience(first->lender));
  }
}

void FetchClient::ask_again() {
  std::vector<Ticket> exhausted;
  for (auto each = requests_.begin(); each != requests_.end(); ++each) {
    Request& request = each.value();
    if (request.sent == kNever) continue;
    // While answers come and none has overtaken it, it is probably in the same queue.
    const Time since =
        request.sent < newest_answered_ ? request.sent : std::max(request.sent, last_answer_);
    const Time due = since + request.tries * links_.patience(request.lender);
    if (due > context_.now()) {
      ask_again_.no_later_than(due);
    } else if (request.tries == kMaxTries) {
      exhausted.push_back(each->first);
    } else {
      ++counters_.asked_again;
      window_.late();
      repeated_until_ = context_.now() + kLongestQueue;
      if (request.tries == 1) links_.late(request.lender);
      make_ready(each->first, request);
    }
  }
  for (const Ticket ticket : exhausted) {
    if (const auto request = finish(ticket)) request->asker->unanswered(request->index);
  }
}

std::optional<FetchClient::Request> FetchClient::answered(const Peer& from, Ticket ticket) {
  const auto found = requests_.find(ticket);
  if (found == requests_.end() || found->second.lender != from) return std::nullopt;
  if (const Request& request = found->second; request.tries == 1 && request.sent != kNever) {
    newest_answered_ = std::max(newest_answered_, request.sent);
    last_answer_ = context_.now();
    window_.answered(1, links_.timed(from, context_.now() - request.sent));
  } else if (request.sent != kNever) {
    links_.inward.missed(1);
  }
  return remove(ticket);
}

void FetchClient::receive(const Peer& from, const FetchedPages& reply, Bytes payload) {
  const size_t each = payload.empty() ? 0 : plain_.size() + kTagBytes;
  if (payload.size() != reply.found.size() * each) return;
  links_.heard(from, reply.room, 0);
  for (size_t place = 0; const Ticket ticket : reply.found) {
    const Bytes encrypted = payload.subspan(each * place++, each);
    if (!requests_.contains(ticket)) {
      links_.inward.turned_up(1);
      if (context_.now() < repeated_until_) links_.answered_after_all(from);
    }
    const Bytes landed = landing_ != nullptr ? landing_->landed(ticket) : Bytes();
    if (landed.empty() && encrypted.empty()) continue;
    const auto request = answered(from, ticket);
    if (!request) continue;
    Asker& asker = *request->asker;
    if (!landed.empty() || asker.cipher().decrypt(request->name(), encrypted, plain_)) {
      asker.found(request->index, landed.empty() ? plain_ : landed, reply.pages);
    } else {
      asker.rejected(request->index);
    }
    if (landing_ != nullptr) landing_->forget(ticket);
  }
  for (const Ticket ticket : reply.missing) {
    const auto request = answered(from, ticket);
    if (!request) continue;
    if (landing_ != nullptr) landing_->forget(ticket);
    request->asker->missing(request->index);
  }
}

void FetchClient::health_fell(const Peer& lender, Health health) {
  std::vector<Ticket> affected;
  for (const auto& [ticket, request] : requests_) {
    if (request.lender == lender) affected.push_back(ticket);
  }
  for (const Ticket ticket : affected) {
    if (health == Health::lost) {
      if (const auto request = finish(ticket)) request->asker->unanswered(request->index);
    } else if (const auto found = requests_.find(ticket); found != requests_.end()) {
      found->second.asker->overdue(found->second.index);
    }
  }
}

// A request that has ended may be amid its delivery, which still needs the landed page.
std::optional<FetchClient::Request> FetchClient::finish(Ticket ticket) {
  if (ticket == 0) return std::nullopt;
  const std::optional<Request> request = remove(ticket);
  if (request && landing_ != nullptr) landing_->forget(ticket);
  return request;
}

std::optional<FetchClient::Request> FetchClient::remove(Ticket ticket) {
  const auto found = requests_.find(ticket);
  if (found == requests_.end()) return std::nullopt;
  const Request request = found->second;
  requests_.erase(found);
  if (request.tries > 0) window_.finished(1);
  if (held_ > 0) send_.soon();
  if (requests_.empty()) ask_again_.cancel();
  return request;
}

}  // namespace pagelend
