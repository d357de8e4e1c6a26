#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/base/router.h"
#include "sim/world/scheduler.h"

namespace pagelend::sim {

/// A machine's number. It keeps its address across restarts.
using NodeIndex = uint32_t;

constexpr Address address_of(NodeIndex node) { return {.host = 0x0a000001U + node, .port = 7400}; }
constexpr NodeIndex node_of(const Address& address) { return address.host - address_of(0).host; }

struct Packet {
  Peer from;
  Peer to;
  std::vector<std::byte> header;
  std::vector<std::byte> payload;
  /// What it would take up with pages of full size.
  size_t wire_bytes = 0;

  /// The message's kType.
  uint8_t type() const { return static_cast<uint8_t>(header.front()); }

  /// The message, if it is of that type.
  template <class Message>
  std::optional<Message> as() const {
    Message message;
    Bytes rest = Bytes(header).subspan(1);
    if (type() != Message::kType || !decode(rest, message)) return std::nullopt;
    return message;
  }
};

/// The defaults are the test conditions. They may be changed at any time.
struct NetworkConditions {
  Duration one_way = 75us;
  /// A random extra of up to this much, which reorders packets.
  Duration jitter{};
  /// Of each node's link, each way.
  double bits_a_second = 10e9;
  /// So many neighbours share an uplink of this speed, each way. Zero stands for one switch.
  NodeIndex rack_nodes = 0;
  double uplink_bits_a_second = 0;
  /// What may wait for a link. More is dropped.
  size_t queue_bytes = size_t{4} << 20U;

  /// Probabilities for each packet.
  double loss = 0;
  double repeat = 0;
  double damage = 0;  ///< A bit of its pages flips. A damaged header would be a loss.
  double late = 0;    ///< It is held up for at most `lateness`.
  Duration lateness = 200ms;
};

/// One direction of one node's link.
struct LinkCounters {
  uint64_t messages = 0;
  uint64_t bytes = 0;
  /// Messages of the epochs' types.
  uint64_t control_messages = 0;
  /// Messages dropped because the queue was full.
  uint64_t overruns = 0;
  Duration longest_wait{};
};

/// Datagrams between machines: one full-duplex link for each node and rack. Every failure is
/// silent.
class Network {
 public:
  using Receive = std::function<void(NodeIndex node, const Packet&)>;

  /// Pages of `page_bytes` are charged to the links as if they had the daemon's size.
  Network(Scheduler& scheduler, uint64_t seed, size_t page_bytes, Receive receive);

  void send(const Peer& from, const Peer& to, const Outgoing& message);
  /// A packet from another world reaches its receiver's link at that time.
  void admit(const Packet& packet, Duration arrival);

  /// Loses what `from` sends to `to`, but not the reverse.
  void cut(NodeIndex from, NodeIndex to) { cuts_.emplace(from, to); }
  /// Loses what passes between these nodes and all others, both ways.
  void isolate(std::span<const NodeIndex> side);
  void isolate(std::initializer_list<NodeIndex> side) { isolate({side.begin(), side.size()}); }
  /// Undoes every `cut` and `isolate`.
  void heal();
  bool connected(NodeIndex from, NodeIndex to) const;

  const LinkCounters& sent(NodeIndex node) { return port(node).out.counters; }
  const LinkCounters& received(NodeIndex node) { return port(node).in.counters; }
  /// A hash of every delivery and its time. Runs that differ anywhere differ here.
  uint64_t digest() const { return digest_; }

  NetworkConditions conditions;
  /// Sees each packet as it is sent, and loses it by returning false. It runs inside the sender, so
  /// it leaves killing a node to an event of the scheduler.
  std::function<bool(const Packet&)> filter;
  /// Takes a packet that is bound for another world's network by returning true. See Lockstep.
  std::function<bool(const Packet&, Duration arrival)> divert;

 private:
  struct Link {
    Duration free_at{};
    LinkCounters counters;
  };
  struct Port {
    Link in;
    Link out;
    uint32_t side = 0;
  };
  using PacketIndex = uint32_t;

  Port& port(NodeIndex node);
  PacketIndex allocate();
  std::optional<Duration> occupy(Link& link, const Packet& packet, double bits_a_second) const;
  std::optional<Duration> pass(NodeIndex node, Link Port::* way, const Packet& packet);
  void launch(PacketIndex index, Duration delay);
  void arrive(PacketIndex index);
  void deliver(PacketIndex index);

  Scheduler& scheduler_;
  Random random_;
  size_t page_bytes_;
  Receive receive_;
  std::deque<Port> ports_;
  std::map<NodeIndex, Port> uplinks_;
  std::set<std::pair<NodeIndex, NodeIndex>> cuts_;
  uint32_t sides_ = 0;
  std::deque<Packet> packets_;
  std::vector<PacketIndex> free_packets_;
  uint64_t digest_ = 0;
};

}  // namespace pagelend::sim
