#include "core/owner/push_client.h"

namespace pagelend {
namespace {

/// A push is not sent again on suspicion, so it is given longer than a fetch.
constexpr int kPatiences = 3;
/// Most releases leave sooner, with the next push to their lender, and then wake nobody.
constexpr Duration kReleaseDelay = 100ms;
/// Faults are read between bursts of pushes.
constexpr size_t kMaxPushesInTurn = 8;

}  // namespace

PushClient::PushClient(Context& context, Links& links)
    : context_(context),
      links_(links),
      releases_(context, kReleaseDelay),
      turns_(context.timers, [this] { give_turns(); }),
      expire_(context.timers, [this] {
        give_up([this](const Push& push) {
          const Time due = push.sent + kPatiences * links_.patience(push.lender);
          if (due > context_.now()) {
            expire_.no_later_than(due);
          } else if (links_.heard_since(push.lender, push.sent)) {
            links_.outward.missed(push.pages);
          }
          return due <= context_.now();
        });
      }) {
  links.outward.wakes(turns_);
  context.router.on<PushedPages>(
      [this](const Peer& from, const PushedPages& reply, Bytes) { receive(from, reply); });
  context.router.on<RoomGranted>(
      [this](const Peer& from, const RoomGranted& reply, Bytes) { receive(from, reply); });
  links.listeners.emplace_back([this](const Peer& lender, Health) {
    give_up([&](const Push& push) { return push.lender == lender; });
  });
}

void PushClient::wake(Pusher& pusher) {
  if (std::ranges::find(waiting_, &pusher) == waiting_.end()) waiting_.push_back(&pusher);
  if (window_.open()) turns_.soon();
}

void PushClient::leave(Pusher& pusher) {
  std::erase(waiting_, &pusher);
  for (auto& [ticket, push] : pushes_) {
    if (push.pusher == &pusher) push.pusher = nullptr;
  }
}

Ticket PushClient::send(Pusher& pusher, const Peer& lender, PushPages& push, Bytes encrypted) {
  push.ticket = begin(pusher, lender, push.pages.size());
  releases_.flush(lender, push.set);
  context_.router.send(lender, push, std::span(&encrypted, 1));
  return push.ticket;
}

Ticket PushClient::ask(Pusher& pusher, const Peer& lender, size_t pages) {
  const AskRoom ask{begin(pusher, lender, 0),
                    static_cast<uint8_t>(std::min(pages, AskRoom::kMaxPages))};
  context_.router.send(lender, ask);
  return ask.ticket;
}

Ticket PushClient::begin(Pusher& pusher, const Peer& lender, size_t pages) {
  if (++last_ticket_ == 0) ++last_ticket_;
  pushes_[last_ticket_] = {&pusher, lender, pages, context_.now()};
  window_.sent(pages);
  pages_in_flight_ += pages;
  links_.asked(lender);
  expire_.no_later_than(context_.now() + kPatiences * links_.patience(lender));
  return last_ticket_;
}

void PushClient::give_turns() {
  for (size_t turns = 0; window_.open() && !waiting_.empty(); ++turns) {
    if (turns == kMaxPushesInTurn) {
      turns_.next_turn();
      return;
    }
    Pusher* pusher = waiting_.front();
    waiting_.pop_front();
    if (pusher->push_some() && std::ranges::find(waiting_, pusher) == waiting_.end()) {
      waiting_.push_back(pusher);
    }
  }
}

void PushClient::receive(const Peer& from, const PushedPages& reply) {
  const auto push = pushes_.find(reply.ticket);
  if (push == pushes_.end() || push->second.lender != from) {
    links_.heard(from, reply.room, 0);
    links_.outward.turned_up(kMaxPagesInMessage);
    const auto* given_up = std::ranges::find(given_up_, reply.ticket, &GivenUp::ticket);
    if (given_up != given_up_.end()) links_.timed_after_all(from, context_.now() - given_up->sent);
    links_.answered_after_all(from);
    return;
  }
  const size_t pages = push->second.pages;
  const auto accepted = static_cast<uint8_t>(reply.accepted & ((1U << pages) - 1));
  links_.heard(from, reply.room, pages - static_cast<size_t>(std::popcount(accepted)));
  window_.answered(pages, links_.timed(from, context_.now() - push->second.sent));
  finish(push, accepted);
}

void PushClient::receive(const Peer& from, const RoomGranted& reply) {
  links_.heard(from, reply.room, 0);
  const auto ask = pushes_.find(reply.ticket);
  if (ask == pushes_.end() || ask->second.lender != from || ask->second.pages > 0) return;
  finish(ask, reply.pages);
}

void PushClient::give_up(const std::function<bool(const Push&)>& hopeless) {
  for (auto push = pushes_.begin(); push != pushes_.end();) {
    const auto each = push++;
    if (!hopeless(each->second)) continue;
    window_.answered(each->second.pages, Duration::max());
    given_up_.at(each->first % given_up_.size()) = {each->first, each->second.sent};
    finish(each, 0);
  }
}

void PushClient::finish(Pushes::iterator push, uint8_t accepted) {
  const auto finished = pushes_.extract(push);
  window_.finished(finished.mapped().pages);
  pages_in_flight_ -= finished.mapped().pages;
  if (Pusher* pusher = finished.mapped().pusher) pusher->answered(finished.key(), accepted);
  if (!waiting_.empty()) turns_.soon();
  if (pushes_.empty()) expire_.cancel();
}

}  // namespace pagelend
