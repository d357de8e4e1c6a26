#pragma once

#include <map>
#include <optional>

#include "wire/link_model.h"
#include "wire/udp_socket.h"

namespace pagelend {

/// The network of a local cluster, over loopback, as the loop sees it. A reply that is sent while
/// its request is being delivered is due a round trip after that request left, and any other a
/// round trip after it is sent. So real work overlaps the delay, and never shortens it.
class LocalNetwork final : public Link {
 public:
  struct Origin {
    Address from;
    Address node;
    Time left;
    /// As it was sent.
    size_t bytes = 0;
  };

  /// Past this, arrivals are lost, as they are at a switch with a full buffer.
  static constexpr size_t kMaxHeldBytes = 4 << 20;

  /// All that `socket` receives is to be handed to `arrived`.
  LocalNetwork(EventLoop& loop, UdpSocket& socket, NetworkShape shape, Arrived receiver);

  LinkModel& model() { return model_; }
  void arrived(const Address& from, MutableBytes datagram);
  /// The same for one that another thread's model has let through.
  void take(const Address& from, const LinkModel::Arrival& arrival);
  /// What `deliver` sends to that origin is an answer to it.
  template <class Deliver>
  void while_delivering(const Origin& origin, Deliver deliver) {
    delivering_ = origin;
    deliver();
    delivering_.reset();
  }

  MutableBytes prepare(size_t bytes) override;
  void send(const Address& to, const Outgoing& message) override;

 private:
  struct Held {
    Origin origin;
    std::vector<std::byte> datagram;
  };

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
  LinkModel model_;
  Duration round_trip_ = model_.shape().round_trip;
  Arrived receiver_;
  MutableBytes prepared_;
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
