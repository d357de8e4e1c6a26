#pragma once

#include <atomic>
#include <optional>
#include <set>

#include "os/cache_line.h"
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

/// One node's link in a local cluster. Its nodes share a clock, so each datagram can say when it
/// left and when it is due, and the receiver holds it until then. Each of the node's threads has a
/// copy of the model, and all copies share the link's time.
class LinkModel {
 public:
  /// The end of each datagram.
  struct Stamps {
    Time left;
    /// When its last bit is through the sender's link.
    Time through;
    Time due;
    /// The sending node, whichever of its ports it came from.
    uint32_t host = 0;
    uint32_t port = 0;
  };
  static constexpr size_t kStampBytes = sizeof(Stamps);

  struct Arrival {
    /// Without its stamps.
    MutableBytes datagram;
    Address node;
    Time left;
    /// Nothing if it has not crossed the link, and waits for no other.
    std::optional<Time> due;
    /// When it arrives once more.
    std::optional<Time> again;
  };

  LinkModel(const Address& node, NetworkShape shape) : node_(node), shape_(std::move(shape)) {}

  const NetworkShape& shape() const { return shape_; }
  void set_faults(NetworkFaults faults);

  /// Takes the link for a datagram to that node. Nothing if it is not to be sent.
  std::optional<Stamps> leave(const Address& node, size_t bytes);
  /// The same for one that has come. Nothing if it is lost.
  std::optional<Arrival> arrive(MutableBytes stamped, Time now);

  static Stamps stamps_of(Bytes datagram);
  static void put(const Stamps& stamps, MutableBytes datagram);

 private:
  struct Busy {
    alignas(kCacheLine) std::atomic<Time> sending_until;
    alignas(kCacheLine) std::atomic<Time> receiving_until;
  };

  Duration time_on_link(size_t bytes) const;
  bool happens(double probability);
  Duration up_to(Duration most);

  Address node_;
  NetworkShape shape_;
  std::shared_ptr<Busy> busy_ = std::make_shared<Busy>();
  NetworkFaults faults_;
  Random random_;
};

}  // namespace pagelend
