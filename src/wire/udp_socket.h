#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "os/event_loop.h"
#include "wire/counters.h"
#include "wire/link.h"
#include "wire/pieces.h"
#include "wire/sender.h"

namespace pagelend {

enum class Port : uint8_t { own, shared };
/// A socket that never blocks, with large buffers. Throws if the address cannot be bound.
Fd bind_udp(const Address& address, Port port = Port::own);
Address address_of(const Fd& socket);
void set_dscp(const Fd& socket, int dscp);

using PacketRoom = std::array<std::byte, 65536>;
/// Nothing if none waits.
std::optional<Packets> read_packets(int socket, PacketRoom& room);

/// A UDP socket. It is never connected, so it hears nothing of a
/// peer's death. What exceeds the MTU goes in pieces.
class UdpSocket final : public Link {
 public:
  /// Asked for in each direction. Root gets it all; others at most net.core.rmem_max and wmem_max.
  static constexpr int kBufferBytes = 16 << 20;

  /// Throws if the address cannot be bound. Port 0 stands for any free port.
  UdpSocket(EventLoop& loop, Address address, WireCounters& counters, Arrived arrived);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket() override = default;

  Address address() const { return address_of(fd_); }
  const Fd& fd() const { return fd_; }
  /// As the settings of these names.
  void shape_packets(int dscp, std::optional<int> mtu);
  int most_mtu() { return sender_.paths().most_mtu; }

  MutableBytes prepare(size_t bytes) override;
  void send(const Address& to, const Outgoing& message) override;

  /// As if they had come by this socket.
  void take(const Packets& packets);

  /// Until `listen`, arrivals wait in the kernel and wake nobody.
  void stop_listening() { readable_.set_events(0); }
  void listen();

 private:
  void receive();

  Timers& timers_;
  WireCounters& counters_;
  Fd fd_;
  Sender sender_{fd_.get(), counters_};
  Arrived arrived_;
  /// It is resident only as far as it has been used.
  std::unique_ptr<PacketRoom> room_ = std::make_unique_for_overwrite<PacketRoom>();
  Joiner joiner_{kMaxDatagramBytes};
  Watch readable_;
};

}  // namespace pagelend
