#include "sim/world/network.h"

#include "core/base/cipher.h"
#include "sim/world/content.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

// Ethernet, IP and UDP headers, and the transport's own.
constexpr size_t kFramingBytes = 128;
// No simulated machine has a higher number. A damaged address may.
constexpr NodeIndex kMaxNodes = 1U << 20U;

bool is_control(const Packet& packet) { return packet.type() >= 32 && packet.type() < 64; }

}  // namespace

Network::Network(Scheduler& scheduler, uint64_t seed, size_t page_bytes, Receive receive)
    : scheduler_(scheduler), random_(seed), page_bytes_(page_bytes), receive_(std::move(receive)) {}

void Network::send(const Peer& from, const Peer& to, const Outgoing& message) {
  PL_CHECK(node_of(to.address) < kMaxNodes);
  const PacketIndex index = allocate();
  Packet& packet = packets_[index];
  packet.from = from;
  packet.to = to;
  packet.header.assign(message.header.begin(), message.header.end());
  packet.payload.clear();
  for (const Bytes part : message.payload) {
    packet.payload.insert(packet.payload.end(), part.begin(), part.end());
  }
  const size_t pages = packet.payload.size() / (page_bytes_ + kTagBytes);
  PL_CHECK(pages <= kMaxPagesInMessage);
  packet.wire_bytes = kFramingBytes + packet.header.size() + pages * (kPageBytes + kTagBytes);

  const auto wait = pass(node_of(from.address), &Port::out, packet);
  if (!wait || (filter && !filter(packet)) || chance(random_, conditions.loss)) {
    free_packets_.push_back(index);
    return;
  }
  if (!packet.payload.empty() && chance(random_, conditions.damage)) {
    packet.payload[below(random_, packet.payload.size())] ^= std::byte{1} << below(random_, 8);
  }
  if (chance(random_, conditions.repeat)) {
    const PacketIndex copy = allocate();
    packets_[copy] = packet;
    launch(copy, *wait);
  }
  launch(index, *wait);
}

void Network::admit(const Packet& packet, Duration arrival) {
  PL_CHECK(arrival >= scheduler_.now());
  const PacketIndex index = allocate();
  packets_[index] = packet;
  scheduler_.at(arrival, [this, index] { arrive(index); });
}

void Network::isolate(std::span<const NodeIndex> side) {
  ++sides_;
  for (const NodeIndex node : side) port(node).side = sides_;
}

void Network::heal() {
  cuts_.clear();
  for (Port& each : ports_) each.side = 0;
}

bool Network::connected(NodeIndex from, NodeIndex to) const {
  const auto side = [&](NodeIndex node) { return node < ports_.size() ? ports_[node].side : 0; };
  return side(from) == side(to) && !cuts_.contains({from, to});
}

Network::Port& Network::port(NodeIndex node) {
  if (node >= ports_.size()) ports_.resize(node + 1);
  return ports_[node];
}

Network::PacketIndex Network::allocate() {
  if (free_packets_.empty()) {
    packets_.emplace_back();
    return static_cast<PacketIndex>(packets_.size() - 1);
  }
  const PacketIndex index = free_packets_.back();
  free_packets_.pop_back();
  return index;
}

// How long the packet waits for those ahead of it, or nothing if the queue is full.
std::optional<Duration> Network::occupy(Link& link, const Packet& packet,
                                        double bits_a_second) const {
  const auto time_for = [&](size_t bytes) {
    return Duration(static_cast<int64_t>(static_cast<double>(bytes) * 8e9 / bits_a_second));
  };
  const Duration wait = std::max(link.free_at - scheduler_.now(), Duration{});
  if (wait > time_for(conditions.queue_bytes)) {
    ++link.counters.overruns;
    return std::nullopt;
  }
  link.free_at = scheduler_.now() + wait + time_for(packet.wire_bytes);
  ++link.counters.messages;
  link.counters.bytes += packet.wire_bytes;
  link.counters.control_messages += is_control(packet) ? 1 : 0;
  link.counters.longest_wait = std::max(link.counters.longest_wait, wait);
  return wait;
}

std::optional<Duration> Network::pass(NodeIndex node, Link Port::* way, const Packet& packet) {
  const auto wait = occupy(port(node).*way, packet, conditions.bits_a_second);
  const NodeIndex size = conditions.rack_nodes;
  if (!wait || size == 0 ||
      node_of(packet.from.address) / size == node_of(packet.to.address) / size)
    return wait;
  const auto at_uplink =
      occupy(uplinks_[node / size].*way, packet, conditions.uplink_bits_a_second);
  return at_uplink ? std::max(wait, at_uplink) : std::nullopt;
}

void Network::launch(PacketIndex index, Duration delay) {
  delay += conditions.one_way;
  if (conditions.jitter > 0ns) delay += between(random_, 0ns, conditions.jitter);
  if (chance(random_, conditions.late)) delay += between(random_, 0ns, conditions.lateness);
  if (divert && divert(packets_[index], scheduler_.now() + delay)) {
    free_packets_.push_back(index);
    return;
  }
  scheduler_.in(delay, [this, index] { arrive(index); });
}

void Network::arrive(PacketIndex index) {
  const Packet& packet = packets_[index];
  const NodeIndex to = node_of(packet.to.address);
  const auto wait =
      connected(node_of(packet.from.address), to) ? pass(to, &Port::in, packet) : std::nullopt;
  if (!wait) {
    free_packets_.push_back(index);
  } else if (*wait == 0ns) {
    deliver(index);
  } else {
    scheduler_.in(*wait, [this, index] { deliver(index); });
  }
}

void Network::deliver(PacketIndex index) {
  const Packet& packet = packets_[index];
  digest_ = hash_bytes(
      digest_ + static_cast<uint64_t>(scheduler_.now().count()) + Hash()(packet.to), packet.header);
  receive_(node_of(packet.to.address), packet);
  free_packets_.push_back(index);
}

}  // namespace pagelend::sim
