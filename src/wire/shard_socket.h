#pragma once

#include <sys/socket.h>

#include "os/fd.h"
#include "wire/pieces.h"
#include "wire/shard_ports.h"
#include "wire/socket_address.h"

namespace pagelend {

/// Carries one shard's short requests and their answers, in batches and in envelopes, from a port
/// that the kernel chooses. The loop makes and destroys it, and in between one thread uses it.
class ShardSocket {
 public:
  /// The message is authentic and new. In a local cluster, it must not be used before it is due.
  using Arrived = std::function<void(const Envelope::Opened& message, Time due)>;

  /// Throws if there is no socket to be had.
  explicit ShardSocket(ShardPorts& ports);
  ShardSocket(const ShardSocket&) = delete;
  ShardSocket& operator=(const ShardSocket&) = delete;
  ~ShardSocket() { voice_.is_taken = false; }

  /// It leaves by the next `flush`.
  void send(Envelope::Kind kind, const Peer& to, Bytes header);
  void flush();
  /// Takes one batch. False if that has left nothing.
  bool receive(const Arrived& arrived);

  int descriptor() const { return fd_.get(); }
  /// How many pages the kernel holds for it, however they are cut.
  size_t pages_that_fit() const;
  /// No answer is due sooner after its request.
  Duration least_round_trip() const { return model_ ? model_->shape().round_trip : 0ns; }

 private:
  static constexpr size_t kSentAtOnce = 16;
  static constexpr size_t kReadAtOnce = 8;

  template <size_t kBytes>
  struct Slot {
    msghdr header(size_t length) {
      part = {bytes.data(), length};
      return {&address, sizeof address, &part, 1};
    }

    sockaddr_in address;
    iovec part;
    Control control;
    std::array<std::byte, kBytes> bytes;
  };
  struct Slots {
    /// A request fits any route, so none is cut.
    std::array<Slot<1024>, kSentAtOnce> out;
    std::array<Slot<65536>, kReadAtOnce> in;
  };

  void follow_settings();
  void open(const Address& from, MutableBytes datagram, Time now, const Arrived& arrived);

  ShardPorts& ports_;
  Fd fd_;
  /// They are resident only as far as they have been used.
  std::unique_ptr<Slots> slots_ = std::make_unique_for_overwrite<Slots>();
  std::array<mmsghdr, kSentAtOnce> unsent_{};
  size_t unsent_count_ = 0;
  Joiner joiner_;
  std::optional<LinkModel> model_;
  std::optional<uint64_t> revision_;
  ShardPorts::Voice& voice_;
};

}  // namespace pagelend
