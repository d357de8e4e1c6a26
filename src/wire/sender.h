#pragma once

#include "os/work_ring.h"
#include "os/worker_pool.h"

namespace pagelend {

/// Sends single datagrams on a socket, in pieces if the path needs that. Sending wakes the
/// receiver, which can cost more than all the rest of a fault, so workers share the calls.
class Sender final : WorkerPool::Queue {
 public:
  using Edit = void (*)(MutableBytes datagram);

  /// Datagrams that the kernel would not take are added to `unsent`.
  Sender(WorkerPool& workers, int socket, uint64_t& unsent);
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;
  ~Sender() override;

  /// `room` is the most that one packet may carry.
  void send(const Address& to, MutableBytes datagram, size_t room);
  /// Space for a datagram that later ones may overtake, or nothing if no worker would send it.
  /// Fill it, and call `send_prepared`.
  MutableBytes prepare(size_t bytes, bool awaited);
  void send_prepared(const Address& to, size_t room);

  /// If set, it may change a datagram just before that leaves, on any thread.
  Edit on_leaving = nullptr;

 private:
  struct Task {
    Address to;
    std::vector<std::byte> space;
    MutableBytes datagram;
    size_t room = 0;
    bool sent = false;
  };

  bool has_work() const override { return ring_.has_waiting(); }
  bool run_one() override;
  bool collect() override;
  bool transmit(const Address& to, MutableBytes datagram, size_t room);

  WorkerPool& workers_;
  int socket_;
  uint64_t& unsent_;
  /// A restarted node does not begin with its last life's numbers.
  std::atomic<uint32_t> last_cut_ = std::random_device()();
  WorkRing<Task, 32> ring_;
};

}  // namespace pagelend
