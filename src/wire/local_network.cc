#include "wire/local_network.h"

#include <utility>

namespace pagelend {
namespace {

constexpr Duration kReorderDelay = 10ms;
/// A core that wakes later than this was busy, not asleep, and polling would only crowd it more.
constexpr Duration kMaxPolling = 40us;
constexpr Duration kLatenessStep = 200ns;
/// A node that has answered a request within this time expects another.
constexpr Duration kServing = 10ms;

}  // namespace

LocalNetwork::LocalNetwork(EventLoop& loop, UdpSocket& socket, NetworkShape shape, Deliver receiver)
    : loop_(loop),
      socket_(socket),
      self_(socket.address()),
      shape_(std::move(shape)),
      receiver_(std::move(receiver)),
      due_(loop.timers(), [this] { deliver_due(); }),
      early_(loop.timers(), [this] { woke_early(); }),
      listen_(loop.timers(), [this] { socket_.receiver().listen(); }) {
  socket_.on_leaving(restamp);
}

// A request's round trip begins when it really leaves, however long it waited for a worker.
void LocalNetwork::restamp(MutableBytes datagram) {
  Stamps stamps = stamps_of(datagram);
  const Duration late = std::max<Duration>(std::chrono::steady_clock::now() - stamps.left, 0ns);
  stamps.left += late;
  stamps.through += late;
  put(stamps, datagram);
}

LocalNetwork::Stamps LocalNetwork::stamps_of(Bytes datagram) {
  Stamps stamps{};
  std::memcpy(static_cast<void*>(&stamps), datagram.last(sizeof stamps).data(), sizeof stamps);
  return stamps;
}

void LocalNetwork::put(const Stamps& stamps, MutableBytes datagram) {
  std::memcpy(datagram.last(sizeof stamps).data(), &stamps, sizeof stamps);
}

void LocalNetwork::set_faults(NetworkFaults faults) {
  faults_ = std::move(faults);
  random_.seed(faults_.seed ^ Hash{}(self_));
}

Duration LocalNetwork::time_on_link(size_t bytes) const {
  if (shape_.bits_a_second == 0) return {};
  return Duration(bytes * 8 * std::nano::den / shape_.bits_a_second);
}

bool LocalNetwork::happens(double probability) {
  return probability > 0 && std::uniform_real_distribution<>()(random_) < probability;
}

Duration LocalNetwork::up_to(Duration most) {
  return most > 0ns ? Duration(random_() % most.count()) : 0ns;
}

MutableBytes LocalNetwork::prepare(size_t bytes, const Outgoing& message) {
  prepared_ = socket_.prepare(bytes + sizeof(Stamps), message);
  return prepared_.first(bytes);
}

void LocalNetwork::send(const Address& to, const Outgoing& message) {
  if (to != self_ && faults_.cut_to.contains(to)) return;
  Stamps stamps{};
  if (to != self_) {
    stamps.left = std::max(std::chrono::steady_clock::now(), sending_until_);
    stamps.through = sending_until_ = stamps.left + time_on_link(prepared_.size());
    if (message.is_reply) {
      const bool answers = delivering_ && delivering_->from == to;
      stamps.due = (answers ? delivering_->left : stamps.left) + shape_.round_trip;
    }
  }
  put(stamps, prepared_);
  socket_.send(to, message);
  if (shape_.round_trip == 0ns) return;
  if (message.is_reply) {
    last_reply_ = stamps.left;
  } else if (to != self_) {
    sleep_through_round_trip(stamps.left);
  }
}

// A reply would wake the loop only to be held, and its timer would wake it again. Not listening
// would delay what is due sooner, so only a node that expects nothing else does it.
void LocalNetwork::sleep_through_round_trip(Time left) {
  const bool expects_more = left < std::exchange(last_request_, left) + shape_.round_trip ||
                            left < last_reply_ + kServing || !held_.empty();
  if (expects_more || listen_.running() || loop_.polling().until() > left) return;
  socket_.receiver().stop_listening();
  listen_.start_at(left + shape_.round_trip - lead());
}

Duration LocalNetwork::lead() const { return lateness_ < kMaxPolling ? lateness_ : 0ns; }

void LocalNetwork::arrived(const Address& from, MutableBytes datagram, size_t unloaded) {
  if (datagram.size() <= sizeof(Stamps)) return;
  const Stamps stamps = stamps_of(datagram);
  const Duration on_link = time_on_link(datagram.size() + unloaded);
  datagram = datagram.first(datagram.size() - sizeof stamps);
  const Origin origin{from, stamps.left, datagram.size() + unloaded};
  const Time now = loop_.refresh_time();
  // Stamps are not authenticated: a stray datagram must not reserve the link or stay for long.
  if (from == self_ ||
      std::max({stamps.left, stamps.through, stamps.due}) > now + shape_.round_trip + 1s) {
    deliver({from, now}, datagram);
    return;
  }
  if (faults_.cut_from.contains(from) || happens(faults_.loss)) return;
  if (held_bytes_ + origin.bytes > kMaxHeldBytes) return;
  const auto crossed =
      shape_.uplinks ? shape_.uplinks->cross(from, self_, origin.bytes, now) : Time();
  if (!crossed) return;

  receiving_until_ = std::max(receiving_until_ + on_link, stamps.through);
  Time due = std::max({stamps.due, receiving_until_, *crossed});
  if (const Duration extra = faults_.delay + up_to(faults_.jitter) +
                             (happens(faults_.reorder) ? up_to(kReorderDelay) : 0ns);
      extra > 0ns) {
    due = std::max(due, now) + extra;
  }
  if (happens(faults_.damage)) {
    datagram[random_() % datagram.size()] ^= std::byte{1} << (random_() % 8);
  }
  if (happens(faults_.repeat)) hold(std::max(due, now) + up_to(kReorderDelay), origin, datagram);
  if (due <= now && (held_.empty() || held_.begin()->first > now)) {
    deliver(origin, datagram);
  } else {
    hold(due, origin, datagram);
  }
}

void LocalNetwork::hold(Time due, const Origin& origin, Bytes datagram) {
  held_bytes_ += origin.bytes;
  const auto place = held_.emplace(due, Held{origin, {datagram.begin(), datagram.end()}});
  if (place == held_.begin()) set_alarms();
}

void LocalNetwork::deliver(const Origin& origin, MutableBytes datagram) {
  delivering_ = origin;
  receiver_(origin.from, datagram);
  delivering_.reset();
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
  if (socket_.receiver().is_left_to_workers()) {
    // Pages that flow in bulk are worth no turn of their own.
    const Time now = loop_.timers().now();
    const Duration nap = std::min(loop_.workers().longest_sleep(), WorkerPool::kNap);
    return due_.no_later_than(std::max(due, now + nap));
  }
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
