#include "wire/link_model.h"

namespace pagelend {
namespace {

constexpr Duration kReorderDelay = 10ms;

/// Changes a time that other threads change too, and gives its new value.
template <class Next>
Time advance(std::atomic<Time>& time, Next next) {
  Time before = time.load(std::memory_order_relaxed);
  while (!time.compare_exchange_weak(before, next(before), std::memory_order_relaxed)) continue;
  return next(before);
}

}  // namespace

LinkModel::Stamps LinkModel::stamps_of(Bytes datagram) {
  Stamps stamps{};
  std::memcpy(static_cast<void*>(&stamps), datagram.last(sizeof stamps).data(), sizeof stamps);
  return stamps;
}

void LinkModel::put(const Stamps& stamps, MutableBytes datagram) {
  std::memcpy(datagram.last(sizeof stamps).data(), &stamps, sizeof stamps);
}

void LinkModel::set_faults(NetworkFaults faults) {
  faults_ = std::move(faults);
  random_.seed(faults_.seed ^ Hash{}(node_));
}

Duration LinkModel::time_on_link(size_t bytes) const {
  if (shape_.bits_a_second == 0) return {};
  return Duration(bytes * 8 * std::nano::den / shape_.bits_a_second);
}

bool LinkModel::happens(double probability) {
  return probability > 0 && std::uniform_real_distribution<>()(random_) < probability;
}

Duration LinkModel::up_to(Duration most) {
  return most > 0ns ? Duration(random_() % most.count()) : 0ns;
}

std::optional<LinkModel::Stamps> LinkModel::leave(const Address& node, size_t bytes) {
  Stamps stamps{.host = node_.host, .port = node_.port};
  if (node == node_) return stamps;
  if (faults_.cut_to.contains(node)) return std::nullopt;
  const Time now = std::chrono::steady_clock::now();
  const Duration on_link = time_on_link(bytes);
  stamps.through =
      advance(busy_->sending_until, [&](Time until) { return std::max(now, until) + on_link; });
  stamps.left = stamps.through - on_link;
  return stamps;
}

std::optional<LinkModel::Arrival> LinkModel::arrive(MutableBytes stamped, Time now) {
  if (stamped.size() <= sizeof(Stamps)) return std::nullopt;
  const Stamps stamps = stamps_of(stamped);
  const Address node{stamps.host, static_cast<uint16_t>(stamps.port)};
  Arrival arrival{stamped.first(stamped.size() - sizeof stamps), node, now};
  // Stamps are not authenticated: a stray datagram must not reserve the link or stay for long.
  if (node == node_ ||
      std::max({stamps.left, stamps.through, stamps.due}) > now + shape_.round_trip + 1s) {
    return arrival;
  }
  if (faults_.cut_from.contains(node) || happens(faults_.loss)) return std::nullopt;
  const size_t bytes = stamped.size();
  const auto crossed = shape_.uplinks ? shape_.uplinks->cross(node, node_, bytes, now) : Time();
  if (!crossed) return std::nullopt;

  const Time through = advance(busy_->receiving_until, [&](Time until) {
    return std::max(until + time_on_link(bytes), stamps.through);
  });
  arrival.left = stamps.left;
  arrival.due = std::max({stamps.due, through, *crossed});
  if (const Duration extra = faults_.delay + up_to(faults_.jitter) +
                             (happens(faults_.reorder) ? up_to(kReorderDelay) : 0ns);
      extra > 0ns) {
    arrival.due = std::max(*arrival.due, now) + extra;
  }
  if (happens(faults_.damage)) {
    arrival.datagram[random_() % arrival.datagram.size()] ^= std::byte{1} << (random_() % 8);
  }
  if (happens(faults_.repeat)) arrival.again = std::max(*arrival.due, now) + up_to(kReorderDelay);
  return arrival;
}

}  // namespace pagelend
