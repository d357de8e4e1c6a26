#include "core/owner/fetch_client.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxTries = 5;

}  // namespace

FetchClient::FetchClient(Context& context, Links& links, size_t encrypted_page_bytes,
                         OwnerCounters& counters)
    : context_(context),
      links_(links),
      encrypted_bytes_(encrypted_page_bytes),
      counters_(counters),
      send_(context.timers, [this] { send_ready(); }),
      ask_again_(context.timers, [this] { ask_again(); }) {
  requests_.min_load_factor(0.05F);  // Looking for late requests visits every bucket.
  context.router.on<FetchedPages>(
      [this](const Peer& from, auto& reply, Bytes payload) { receive(from, reply, payload); });
  links.listeners.emplace_back([this](const Peer& peer, Health now) { health_fell(peer, now); });
}

Ticket FetchClient::ask(Asker& asker, const Peer& lender, const SetId& set, PageIndex index,
                        bool urgent) {
  if (++last_ticket_ == 0) ++last_ticket_;
  Request& request = requests_[last_ticket_] = {&asker, lender, set, index, kNever, 0};
  if (urgent) {
    make_ready(last_ticket_, request);
  } else {
    held_back_.push_back(last_ticket_);
    send_.soon();
  }
  return last_ticket_;
}

void FetchClient::hurry(Ticket ticket) {
  const auto found = requests_.find(ticket);
  if (found != requests_.end() && found->second.tries == 0) make_ready(ticket, found.value());
}

void FetchClient::make_ready(Ticket ticket, Request& request) {
  if (request.tries++ == 0) window_.sent(1);
  request.sent = kNever;
  ready_.push_back(ticket);
  send_.soon();
}

// Each message wakes a lender, which costs the owner as much as two pages do. So a run that the
// window's edge would cut goes whole.
bool FetchClient::has_room_for(Ticket ticket) const {
  if (window_.open()) return true;
  if (!window_.ajar() || ready_.empty()) return false;
  const auto last = requests_.find(ready_.back());
  const auto next = requests_.find(ticket);
  return last != requests_.end() && next != requests_.end() &&
         last->second.lender == next->second.lender &&
         last->second.index / kRunPages == next->second.index / kRunPages;
}

void FetchClient::send_ready() {
  if (window_.wide_open(held_back_.size())) {
    for (; !held_back_.empty() && has_room_for(held_back_.front()); held_back_.pop_front()) {
      hurry(held_back_.front());
    }
  }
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
    const Time due = request.sent + request.tries * links_.patience(request.lender);
    if (due > context_.now()) {
      ask_again_.no_later_than(due);
    } else if (request.tries == kMaxTries) {
      exhausted.push_back(each->first);
    } else {
      ++counters_.asked_again;
      if (request.tries == 1) links_.late(request.lender);
      make_ready(each->first, request);
    }
  }
  for (const Ticket ticket : exhausted) {
    if (const auto request = finish(ticket)) request->asker->unanswered(request->index);
  }
}

void FetchClient::receive(const Peer& from, const FetchedPages& reply, Bytes payload) {
  if (payload.size() != reply.found.size() * encrypted_bytes_) return;
  links_.heard(from, reply.room, 0);
  const auto answered = [&](Ticket ticket) -> std::optional<Request> {
    const auto found = requests_.find(ticket);
    if (found == requests_.end() || found->second.lender != from) return std::nullopt;
    if (const Request& request = found->second; request.tries == 1 && request.sent != kNever) {
      window_.answered(1, links_.timed(from, context_.now() - request.sent));
    }
    return finish(ticket);
  };
  for (const Ticket ticket : reply.found) {
    if (const auto request = answered(ticket)) {
      request->asker->found(request->index, payload.first(encrypted_bytes_), reply.pages);
    }
    payload = payload.subspan(encrypted_bytes_);
  }
  for (const Ticket ticket : reply.missing) {
    if (const auto request = answered(ticket)) request->asker->missing(request->index);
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

std::optional<FetchClient::Request> FetchClient::finish(Ticket ticket) {
  const auto found = requests_.find(ticket);
  if (found == requests_.end()) return std::nullopt;
  const Request request = found->second;
  requests_.erase(found);
  if (request.tries > 0) window_.finished(1);
  if (!held_back_.empty()) send_.soon();
  if (requests_.empty()) ask_again_.cancel();
  return request;
}

}  // namespace pagelend
