#pragma once

#include <map>
#include <optional>
#include <set>

#include "wire/udp_socket.h"
#include "wire/uplinks.h"

namespace pagelend {

/// What a local cluster's network costs.
struct NetworkShape {
  /// No reply is used sooner after its request left. Zero lifts that.
  Duration round_trip = 150us;
  /// For each node, each way. Zero lifts that.
  uint64_t bits_a_second = 10'000'000'000;
  /// Null lifts their limit.
  std::shared_ptr<Uplinks> uplinks;
};

/// What goes wrong on one node's link. Probabilities are from 0 to 1, for each datagram that
/// arrives. Nothing is reported to anyone, and what a node sends to itself is spared.
struct NetworkFaults {
  /// Nothing is sent to these, or received from those. A partition has both.
  std::set<Address> cut_to;
  std::set<Address> cut_from;
  double loss = 0;
  /// It arrives twice.
  double repeat = 0;
  /// It is held for up to 10 ms, so that others pass it.
  double reorder = 0;
  /// One of its bits flips.
  double damage = 0;
  /// It arrives this much later, plus a random part of `jitter`.
  Duration delay{};
  Duration jitter{};
  uint64_t seed = 0;
};

/// The network of a local cluster, over loopback. Its nodes share a clock, so each datagram can say
/// when it left and when it is due, and the receiver holds it until then. A reply that is sent
/// while its request is being delivered is due a round trip after that request left, and any other
/// a round trip after it is sent. So real work overlaps the delay, and never shortens it.
class LocalNetwork final : public Link {
 public:
  using Deliver = std::function<void(const Address& from, MutableBytes datagram)>;

  /// What it adds to the end of each datagram.
  static constexpr size_t kStampBytes = 3 * sizeof(Time);
  /// Past this, arrivals are lost, as they are at a switch with a full buffer.
  static constexpr size_t kMaxHeldBytes = 4 << 20;

  /// All that `socket` receives is to be handed to `arrived`.
  LocalNetwork(EventLoop& loop, UdpSocket& socket, NetworkShape shape, Deliver receiver);

  void set_faults(NetworkFaults faults);
  void arrived(const Address& from, MutableBytes datagram, size_t unloaded);

  MutableBytes prepare(size_t bytes, const Outgoing& message) override;
  void send(const Address& to, const Outgoing& message) override;

 private:
  /// The end of each datagram.
  struct Stamps {
    Time left;
    /// When its last bit is through the sender's link.
    Time through;
    Time due;
  };
  static_assert(sizeof(Stamps) == kStampBytes);
  struct Origin {
    Address from;
    Time left;
    /// As it was sent.
    size_t bytes = 0;
  };
  struct Held {
    Origin origin;
    std::vector<std::byte> datagram;
  };

  static Stamps stamps_of(Bytes datagram);
  static void put(const Stamps& stamps, MutableBytes datagram);
  static void restamp(MutableBytes datagram);

  Duration time_on_link(size_t bytes) const;
  bool happens(double probability);
  Duration up_to(Duration most);
  void hold(Time due, const Origin& origin, Bytes datagram);
  void deliver(const Origin& origin, MutableBytes datagram);
  void deliver_due();
  void sleep_through_round_trip(Time left);
  /// How much sooner than a deadline the loop wakes.
  Duration lead() const;
  void set_alarms();
  void woke_early();

  EventLoop& loop_;
  UdpSocket& socket_;
  Address self_;
  NetworkShape shape_;
  Deliver receiver_;
  NetworkFaults faults_;
  Random random_;
  MutableBytes prepared_;
  Time sending_until_{};
  Time receiving_until_{};
  std::optional<Origin> delivering_;
  std::multimap<Time, Held> held_;
  size_t held_bytes_ = 0;
  Timer due_;
  /// A sleeping core wakes late, so the loop wakes this much early and polls for the rest.
  Duration lateness_ = 10us;
  Time early_at_{};
  Timer early_;
  Time last_request_{};
  Time last_reply_{};
  Timer listen_;
};

}  // namespace pagelend
