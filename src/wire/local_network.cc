#include "wire/local_network.h"

#include <utility>

namespace pagelend {
namespace {

/// A core that wakes later than this was busy, not asleep, and polling would only crowd it more.
constexpr Duration kMaxPolling = 40us;
constexpr Duration kLatenessStep = 200ns;
/// A node that has answered a request within this time expects another.
constexpr Duration kServing = 10ms;

}  // namespace

LocalNetwork::LocalNetwork(EventLoop& loop, UdpSocket& socket, NetworkShape shape, Arrived receiver)
    : loop_(loop),
      socket_(socket),
      self_(socket.address()),
      model_(self_, std::move(shape)),
      receiver_(std::move(receiver)),
      due_(loop.timers(), [this] { deliver_due(); }),
      early_(loop.timers(), [this] { woke_early(); }),
      listen_(loop.timers(), [this] { socket_.listen(); }) {}

MutableBytes LocalNetwork::prepare(size_t bytes) {
  prepared_ = socket_.prepare(bytes + LinkModel::kStampBytes);
  return prepared_.first(bytes);
}

void LocalNetwork::send(const Address& to, const Outgoing& message) {
  const bool answers = delivering_ && delivering_->from == to;
  auto stamps = model_.leave(answers ? delivering_->node : to, prepared_.size());
  if (!stamps) return;
  if (message.is_reply && to != self_)
    stamps->due = (answers ? delivering_->left : stamps->left) + round_trip_;
  LinkModel::put(*stamps, prepared_);
  socket_.send(to, message);
  if (round_trip_ == 0ns) return;
  if (message.is_reply) {
    last_reply_ = stamps->left;
  } else if (to != self_) {
    sleep_through_round_trip(stamps->left);
  }
}

// A reply would wake the loop only to be held, and its timer would wake it again. Not listening
// would delay what is due sooner, so only a node that expects nothing else does it.
void LocalNetwork::sleep_through_round_trip(Time left) {
  const bool expects_more = left < std::exchange(last_request_, left) + round_trip_ ||
                            left < last_reply_ + kServing || !held_.empty();
  if (expects_more || listen_.running() || loop_.polling().until() > left) return;
  socket_.stop_listening();
  listen_.start_at(left + round_trip_ - lead());
}

Duration LocalNetwork::lead() const { return lateness_ < kMaxPolling ? lateness_ : 0ns; }

void LocalNetwork::arrived(const Address& from, MutableBytes datagram) {
  if (from != self_ && held_bytes_ + datagram.size() > kMaxHeldBytes) return;
  if (const auto arrival = model_.arrive(datagram, loop_.refresh_time())) take(from, *arrival);
}

void LocalNetwork::take(const Address& from, const LinkModel::Arrival& arrival) {
  const Time now = loop_.timers().now();
  const Origin origin{from, arrival.node, arrival.left,
                      arrival.datagram.size() + LinkModel::kStampBytes};
  if (arrival.again) hold(*arrival.again, origin, arrival.datagram);
  if (!arrival.due || (*arrival.due <= now && (held_.empty() || held_.begin()->first > now))) {
    deliver(origin, arrival.datagram);
  } else {
    hold(*arrival.due, origin, arrival.datagram);
  }
}

void LocalNetwork::hold(Time due, const Origin& origin, Bytes datagram) {
  held_bytes_ += origin.bytes;
  const auto place = held_.emplace(due, Held{origin, {datagram.begin(), datagram.end()}});
  if (place == held_.begin()) set_alarms();
}

void LocalNetwork::deliver(const Origin& origin, MutableBytes datagram) {
  while_delivering(origin, [&] { receiver_(origin.from, datagram); });
}

void LocalNetwork::deliver_due() {
  while (!held_.empty() && held_.begin()->first <= loop_.timers().now()) {
    Held held = std::move(held_.extract(held_.begin()).mapped());
    held_bytes_ -= held.origin.bytes;
    deliver(held.origin, held.datagram);
  }
  if (!held_.empty()) set_alarms();
}

void LocalNetwork::set_alarms() {
  const Time due = held_.begin()->first;
  due_.start_at(due);
  early_at_ = due - lead();
  if (early_at_ > loop_.timers().now()) {
    early_.start_at(early_at_);
  } else {
    early_.cancel();
    loop_.polling().stay_awake_until(due);
  }
}

void LocalNetwork::woke_early() {
  // Settles where four wake-ups in five are in time.
  lateness_ += loop_.timers().now() - early_at_ > lateness_ ? 4 * kLatenessStep : -kLatenessStep;
  lateness_ = std::clamp<Duration>(lateness_, 0ns, 2 * kMaxPolling);
  if (!held_.empty() && held_.begin()->first <= early_at_ + kMaxPolling) {
    loop_.polling().stay_awake_until(held_.begin()->first);
  }
}

}  // namespace pagelend
