#pragma once

#include <map>

#include "core/base/lifetime.h"
#include "wire/envelope.h"
#include "wire/local_network.h"
#include "wire/shard_ports.h"

namespace pagelend {

/// The daemon's Transport. Its nonces and replay windows are shared by the loop and the threads
/// that serve pages. Each shard's link has its own.
///
/// A message for a zero boot id first asks the address for its boot, and follows one round trip
/// later. So every message is bound to one boot, and none can be replayed to a later one.
class UdpTransport final : public Transport {
 public:
  /// Binds `self.address`, or throws. Port 0 stands for any free port. With a `shape`, this is a
  /// node of a local cluster, and all nodes that it talks to have one too.
  UdpTransport(EventLoop& loop, const Peer& self, const KeyRing& keys,
               std::optional<NetworkShape> shape = {});

  /// Call it before the loop runs.
  void deliver_to(Router& router) { router_ = &router; }

  void send(const Peer& to, const Outgoing& message) override;

  /// Takes effect at once. No message in flight is lost if the key that it used stays in the ring.
  void set_keys(const KeyRing& keys);

  /// Whether payloads are encrypted and authenticated with their messages: see `has_changed_key`.
  void cover_payloads(bool covers) { covers_ = covers; }

  void shape_packets(int dscp, std::optional<int> mtu);

  /// Replaces the faults. Throws unless this is a node of a local cluster.
  void set_faults(NetworkFaults faults);

  /// As Borrowing::open_shard_link.
  std::unique_ptr<ShardLink> open_shard_link(ShardRoom& room);

  const Peer& self() const { return self_; }
  const Fd& socket() const { return socket_.fd(); }
  ShardPorts& shard_ports() { return shard_ports_; }
  WireCounters counters() const;

 private:
  friend class ServingThread;

  /// Beyond this, what serving threads leave to a loop that lags is lost.
  static constexpr size_t kMostPostedBytes = 256 * size_t{1024};
  /// Messages for a zero boot id that wait for an answer. The oldest is lost to make room.
  static constexpr size_t kMaxUnbound = 1024;
  static constexpr Duration kUnboundLife = 2s;

  struct Unbound {
    /// A zero boot id stands for any.
    Peer to;
    Time expires;
    std::vector<std::byte> header;
    std::vector<std::byte> payload;
    bool is_reply;
  };

  Envelope::Kind kind_of(const Outgoing& message) const;
  void transmit(Envelope::Kind kind, const Peer& to, const Outgoing& message);
  void ask_who(const Peer& to, const Outgoing& message);
  bool heard_who(const Envelope::Opened& answer);
  void receive(const Address& from, MutableBytes datagram);
  void deliver(const Envelope::Opened& opened);
  /// These two are for any thread. The loop calls `use` with a copy of the bytes.
  std::optional<Envelope::Opened> open(const Address& from, MutableBytes datagram);
  void post(Bytes bytes, std::function<void(MutableBytes)> use);
  bool dispatch(const Envelope::Opened& opened);

  EventLoop& loop_;
  Timers& timers_;
  WireCounters counters_;
  UdpSocket socket_;
  std::optional<LocalNetwork> local_;
  Peer self_;
  WireCounters envelopes_counters_;
  Envelope envelope_;
  ShardPorts shard_ports_{self_};
  Router* router_ = nullptr;
  std::map<uint64_t, Unbound> unbound_;
  uint64_t last_question_ = 0;
  std::atomic<bool> covers_ = false;
  std::atomic<size_t> posted_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace pagelend
