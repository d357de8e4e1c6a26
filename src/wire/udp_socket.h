#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "os/event_loop.h"
#include "wire/counters.h"
#include "wire/link.h"
#include "wire/paths.h"
#include "wire/receiver.h"
#include "wire/sender.h"

namespace pagelend {

/// A socket that never blocks, with large buffers. Throws if the address cannot be bound.
Fd bind_udp(const Address& address);
Address address_of(const Fd& socket);
void set_dscp(const Fd& socket, int dscp);

/// A UDP socket. It is never connected, so it hears nothing of a
/// peer's death. What exceeds the MTU goes in pieces.
class UdpSocket final : public Link {
 public:
  /// Asked for in each direction. Root gets it all; others at most net.core.rmem_max and wmem_max.
  static constexpr int kBufferBytes = 16 << 20;

  /// Throws if the address cannot be bound. Port 0 stands for any free port.
  UdpSocket(EventLoop& loop, Address address, WireCounters& counters, PageLanding& landing,
            Arrived arrived);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket() override = default;

  Address address() const { return address_of(fd_); }
  /// As the settings of these names.
  void shape_packets(int dscp, std::optional<int> mtu);

  MutableBytes prepare(size_t bytes, const Outgoing& message) override;
  /// It leaves at once, or goes to a worker.
  void send(const Address& to, const Outgoing& message) override;
  Receiver& receiver() { return receiver_; }

  /// As Sender::on_leaving.
  void on_leaving(Sender::Edit edit) { loose_.on_leaving = ordered_.on_leaving = edit; }

 private:
  Sender& sender_of(const Outgoing& message) { return message.any_order ? loose_ : ordered_; }
  int fd() const { return fd_.get(); }

  Timers& timers_;
  WireCounters& counters_;
  Fd fd_;
  Sender loose_;
  Sender ordered_;
  Paths paths_{counters_.unsent};
  Receiver receiver_;
};

}  // namespace pagelend
