#include "core/owner/fetch_client.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxTries = 5;
constexpr Duration kLongestQueue = 50ms;
/// A message wakes its lender, which costs both sides as much as this many pages do. Shorter ones
/// that nobody waits for leave at this interval, after a burst, and so grow with the traffic.
constexpr size_t kLongMessage = 8;
constexpr Duration kBetweenShortMessages = 50us;
constexpr int kBurstOfShortMessages = 32;

}  // namespace

FetchClient::FetchClient(Context& context, Links& links, size_t page_bytes, OwnerCounters& counters)
    : context_(context),
      links_(links),
      plain_(page_bytes),
      counters_(counters),
      send_(context.timers, [this] { send_ready(); }),
      ask_again_(context.timers, [this] { ask_again(); }) {
  context.router.on<FetchedPages>(
      [this](const Peer& from, auto& reply, Bytes payload) { receive(from, reply, payload); });
  links.inward.wakes(send_);
  links.listeners.emplace_back([this](const Peer& peer, Health now) { health_fell(peer, now); });
}

Handle FetchClient::ask(Asker& asker, const Peer& lender, const SetId& set, PageIndex index,
                        uint64_t version, bool urgent) {
  Request& request = requests_.make();
  request.asker = &asker;
  request.lender = lender;
  request.set = set;
  request.index = index;
  request.version = version;
  if (urgent) {
    hurry(request.handle);
  } else {
    Queue& queue = held_for_[lender];
    if (queue.size++ == 0) turns_.push_back(lender);
    (queue.first == nullptr ? queue.first : queue.last->next_in_queue) = &request;
    queue.last = &request;
    request.is_queued = true;
    ++held_;
    send_.soon();
  }
  return request.handle;
}

// A fault that congestion holds back until its deadline goes to the disk.
void FetchClient::hurry(Handle handle) {
  hurried_.push_back(handle);
  release_hurried();
}

void FetchClient::cancel(Handle handle) {
  if (Request* request = find(handle)) end(*request);
}

FetchClient::Request* FetchClient::find(Handle handle) const {
  Request* request = requests_.find(handle);
  return request != nullptr && request->asker != nullptr ? request : nullptr;
}

FetchClient::Request* FetchClient::in_flight(Ticket ticket) {
  Request* request = place_of(ticket);
  return request != nullptr && request->ticket == ticket ? request : nullptr;
}

void FetchClient::give_ticket(Request& request) {
  if (2 * ++tickets_ > flying_.size()) {
    for (Request* each : std::exchange(flying_, std::vector<Request*>(2 * flying_.size()))) {
      if (each != nullptr) place_of(each->ticket) = each;
    }
  }
  do ++last_ticket_;
  while (last_ticket_ == 0 || place_of(last_ticket_) != nullptr);
  request.ticket = last_ticket_;
  place_of(last_ticket_) = &request;
}

void FetchClient::make_ready(Request& request) {
  if (request.tries++ == 0) {
    give_ticket(request);
    window_.sent(1);
  }
  request.sent = kNever;
  ready_.push_back(request.handle);
  send_.soon();
}

void FetchClient::release(Handle handle) {
  if (Request* request = find(handle); request != nullptr && request->tries == 0)
    make_ready(*request);
}

void FetchClient::release_hurried() {
  for (; !hurried_.empty() && links_.inward.has_room_for_fault(); hurried_.pop_front()) {
    release(hurried_.front());
  }
}

// A lender gets a whole run's worth in its turn, even somewhat past the window's edge. Taking turns
// also makes several lenders work for one stream.
Time FetchClient::release_held() {
  for (; !turns_.empty() && window_.open(); turns_.pop_front()) {
    const auto lender = held_for_.find(turns_.front());
    Queue& queue = lender.value();
    if (queue.size < kLongMessage) {
      if (context_.now() < next_short_message_) return next_short_message_;
      next_short_message_ =
          kBetweenShortMessages +
          std::max(next_short_message_,
                   context_.now() - kBurstOfShortMessages * kBetweenShortMessages);
    }
    const size_t full = ready_.size() + kRunPages;
    for (; queue.size > 0 && ready_.size() < full && window_.ajar(); --queue.size, --held_) {
      Request& request = *std::exchange(queue.first, queue.first->next_in_queue);
      request.is_queued = false;
      request.asker != nullptr ? release(request.handle) : requests_.drop(request.handle);
    }
    queue.size == 0 ? void(held_for_.erase(lender)) : turns_.push_back(lender->first);
  }
  return kNever;
}

void FetchClient::send_ready() {
  release_hurried();
  const Time again = window_.wide_open(held_) ? release_held() : kNever;
  again == kNever ? send_.cancel() : send_.start_at(again);
  while (!ready_.empty()) {
    // Each pass takes the first request and those that can share its message.
    const Request* first = nullptr;
    message_.pages.clear();
    std::erase_if(ready_, [&](Handle handle) {
      Request* request = find(handle);
      if (request == nullptr) return true;
      if (first == nullptr) first = request;
      if (request->lender != first->lender || request->set != first->set ||
          message_.pages.size() == FetchPages::kMaxPages) {
        return false;
      }
      request->sent = context_.now();
      message_.pages.push_back({request->ticket, request->index});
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
  std::vector<Handle> exhausted;
  for (Request* request : flying_) {
    if (request == nullptr || request->sent == kNever) continue;
    // While answers come and none has overtaken it, it is probably in the same queue.
    const Time since =
        request->sent < newest_answered_ ? request->sent : std::max(request->sent, last_answer_);
    const Time due = since + request->tries * links_.patience(request->lender);
    if (due > context_.now()) {
      ask_again_.no_later_than(due);
    } else if (request->tries == kMaxTries) {
      exhausted.push_back(request->handle);
    } else {
      ++counters_.asked_again;
      window_.late();
      repeated_until_ = context_.now() + kLongestQueue;
      if (request->tries == 1) links_.late(request->lender);
      make_ready(*request);
    }
  }
  for (const Handle handle : exhausted) give_up(handle);
}

void FetchClient::receive(const Peer& from, const FetchedPages& reply, Bytes payload) {
  const size_t each = plain_.size() + kTagBytes;
  if (payload.size() != reply.found.size() * each) return;
  links_.heard(from, reply.room, 0);
  for (size_t place = 0; const Ticket ticket : reply.found) {
    const Bytes encrypted = payload.subspan(each * place++, each);
    Request* request = in_flight(ticket);
    if (request == nullptr) {
      links_.inward.turned_up(1);
      if (context_.now() < repeated_until_) links_.answered_after_all(from);
      continue;
    }
    if (request->lender != from) continue;
    const PageName name = request->name();
    Asker& asker = answered(*request);
    if (asker.cipher().decrypt(name, encrypted, plain_)) {
      asker.found(name.index, plain_, reply.pages);
    } else {
      asker.rejected(name.index);
    }
  }
  for (const Ticket ticket : reply.missing) {
    Request* request = in_flight(ticket);
    if (request == nullptr || request->lender != from) continue;
    const PageIndex index = request->index;
    answered(*request).missing(index);
  }
}

// A lender that was late is probed from now on, whether or not the loop asks it for the page.
void FetchClient::heard_from_shards(std::span<const ShardFetch> fetches) {
  using End = ShardFetch::End;
  links_.inward.carried(fetches.size(), shard_room_.in_flight);
  for (const ShardFetch& fetch : fetches) {
    if (fetch.end == End::lost || fetch.end == End::late) {
      ++counters_.asked_again;
      window_.late();
      fetch.end == End::lost ? links_.inward.missed(1) : links_.asked(fetch.lender);
      continue;
    }
    links_.heard(fetch.lender, fetch.room, 0);
    window_.answered(1, links_.timed(fetch.lender, fetch.round_trip));
    ++(fetch.end == End::found     ? counters_.fetched_remote
       : fetch.end == End::missing ? counters_.wasted_fetches
                                   : counters_.rejected);
  }
  shard_room_.for_faults = links_.inward.room_for_faults();
  shard_room_.ahead = window_.room();
  shard_room_.closed_until = links_.inward.open_at();
}

void FetchClient::health_fell(const Peer& lender, Health health) {
  for (const Handle handle : requests_.all()) {
    const Request* request = find(handle);
    if (request == nullptr || request->lender != lender) continue;
    health == Health::lost ? give_up(handle) : request->asker->overdue(request->index);
  }
}

void FetchClient::give_up(Handle handle) {
  if (Request* request = find(handle)) {
    const PageIndex index = request->index;
    end(*request).unanswered(index);
  }
}

FetchClient::Asker& FetchClient::answered(Request& request) {
  if (request.tries == 1 && request.sent != kNever) {
    newest_answered_ = std::max(newest_answered_, request.sent);
    last_answer_ = context_.now();
    window_.answered(1, links_.timed(request.lender, context_.now() - request.sent));
  } else if (request.sent != kNever) {
    links_.inward.missed(1);
  }
  return end(request);
}

FetchClient::Asker& FetchClient::end(Request& request) {
  Asker& asker = *std::exchange(request.asker, nullptr);
  if (request.tries > 0) {
    window_.finished(1);
    place_of(request.ticket) = nullptr;
    if (--tickets_ == 0) ask_again_.cancel();
  }
  if (!request.is_queued) requests_.drop(request.handle);
  if (held_ > 0) send_.soon();
  return asker;
}

}  // namespace pagelend
