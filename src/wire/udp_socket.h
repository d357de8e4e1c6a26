#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "os/event_loop.h"
#include "wire/counters.h"
#include "wire/link.h"
#include "wire/paths.h"
#include "wire/pieces.h"
#include "wire/sender.h"

namespace pagelend {

/// A UDP socket that sends and receives in batches. It is never connected, so it hears nothing of a
/// peer's death. What exceeds the MTU goes in pieces.
class UdpSocket final : public Link {
 public:
  /// Asked for in each direction. Root gets it all; others at most net.core.rmem_max and wmem_max.
  static constexpr int kBufferBytes = 16 << 20;

  /// Throws if the address cannot be bound. Port 0 stands for any free port.
  UdpSocket(EventLoop& loop, Address address, WireCounters& counters, Receiver receiver);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket() override { flush(); }

  Address address() const;

  MutableBytes prepare(size_t bytes) override;
  /// A message that may be overtaken leaves at once, or goes to a worker. Anything else leaves at
  /// the end of the present batch of events, ahead of other deferred work.
  void send(const Address& to, const Outgoing& message) override;
  void flush();
  /// Until `listen`, arrivals wait in the kernel and wake nobody.
  void stop_listening() { readable_.set_events(0); }
  void listen();

  /// As Sender::on_leaving.
  void on_leaving(Sender::Edit edit) { sender_.on_leaving = edit; }

 private:
  static constexpr size_t kSendBatch = 32;
  static constexpr size_t kSendBytes = 2 * kMaxDatagramBytes;
  static constexpr size_t kReceiveBatch = 8;
  static constexpr size_t kReceiveBytes = 65536;
  /// Batches read in one turn, so that a flood does not starve faults.
  static constexpr int kReceiveRounds = 8;

  /// The arguments of sendmmsg or recvmmsg. Its buffer is resident only as far as it has been used.
  template <size_t kCount, size_t kBytes>
  struct Batch {
    Batch();
    std::array<mmsghdr, kCount> messages{};
    std::array<iovec, kCount> parts{};
    std::array<sockaddr_in, kCount> addresses{};
    std::unique_ptr<std::array<std::byte, kBytes>> buffer;
  };

  int fd() const { return fd_.get(); }
  void receive();
  void take(const Address& from, MutableBytes packet);

  Timers& timers_;
  WorkerPool& workers_;
  WireCounters& counters_;
  Receiver receiver_;
  Fd fd_;
  Sender sender_;
  Batch<kSendBatch, kSendBytes> out_;
  size_t queued_ = 0;
  size_t queued_bytes_ = 0;
  Batch<kReceiveBatch, kReceiveBatch * kReceiveBytes> in_;
  Paths paths_;
  Joiner joiner_{kMaxDatagramBytes};
  Timer flush_;
  Watch readable_;
};

}  // namespace pagelend
