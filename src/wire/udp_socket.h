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

/// A UDP socket that sends in batches. It is never connected, so it hears nothing of a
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
  ~UdpSocket() override { flush(); }

  Address address() const;
  /// As the settings of these names.
  void shape_packets(int dscp, std::optional<int> mtu);

  MutableBytes prepare(size_t bytes, const Outgoing& message) override;
  /// A message that may be overtaken leaves at once, or goes to a worker. Anything else leaves at
  /// the end of the present batch of events, ahead of other deferred work.
  void send(const Address& to, const Outgoing& message) override;
  void flush();
  Receiver& receiver() { return receiver_; }

  /// As Sender::on_leaving.
  void on_leaving(Sender::Edit edit) { sender_.on_leaving = edit; }

 private:
  static constexpr size_t kSendBatch = 32;
  static constexpr size_t kSendBytes = 2 * kMaxDatagramBytes;

  /// The arguments of sendmmsg. Its buffer is resident only as far as it has been used.
  struct Batch {
    Batch();
    std::array<mmsghdr, kSendBatch> messages{};
    std::array<iovec, kSendBatch> parts{};
    std::array<sockaddr_in, kSendBatch> addresses{};
    std::unique_ptr<std::array<std::byte, kSendBytes>> buffer;
  };

  int fd() const { return fd_.get(); }

  Timers& timers_;
  WireCounters& counters_;
  Fd fd_;
  Sender sender_;
  /// The length of the datagram that is being prepared, if a worker is to send it.
  size_t for_worker_ = 0;
  Batch out_;
  size_t queued_ = 0;
  size_t queued_bytes_ = 0;
  Paths paths_{counters_.unsent};
  Timer flush_;
  Receiver receiver_;
};

}  // namespace pagelend
