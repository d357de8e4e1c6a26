#pragma once

#include "os/work_ring.h"
#include "os/worker_pool.h"
#include "wire/paths.h"

namespace pagelend {

/// Sends datagrams on a socket, in pieces if the path needs that. Sending wakes the receiver, which
/// can cost more than all the rest of a fault, so workers make the calls if they are on duty.
class Sender final : WorkerPool::Queue {
 public:
  using Edit = void (*)(MutableBytes datagram);
  /// Whether several workers may send at once, and so let one datagram overtake another.
  enum class Order : uint8_t { any, kept };

  /// Datagrams that the kernel would not take are added to `unsent`.
  Sender(WorkerPool& workers, int socket, uint64_t& unsent, Order order);
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;
  ~Sender() override;

  /// Space for the next datagram. Fill it, and call `send`.
  MutableBytes prepare(size_t bytes, bool awaited);
  /// The same for one that the caller sends itself, ahead of any that workers still have.
  MutableBytes prepare_own(size_t bytes);
  /// Gives its length. `paths` says how much one packet may carry.
  size_t send(const Address& to, Paths& paths, Time now);

  /// If set, it may change a datagram just before that leaves, on any thread.
  Edit on_leaving = nullptr;

 private:
  static constexpr size_t kSpaceBytes = 512 * size_t{1024};
  using Space = std::array<std::byte, kSpaceBytes>;

  struct Task {
    Address to;
    MutableBytes datagram;
    size_t room = 0;
    bool sent = false;
  };

  bool has_work() const override { return ring_.has_waiting() && !is_taken_; }
  bool run_one() override;
  bool collect() override;
  /// Empty if the ring or the space is full.
  MutableBytes find_space(size_t bytes);
  bool transmit(const Task& task);

  WorkerPool& workers_;
  int socket_;
  uint64_t& unsent_;
  Order order_;
  /// The ring's datagrams, in a circle that starts afresh whenever it is empty. It is resident only
  /// as far as it has been used.
  std::unique_ptr<Space> space_ = std::make_unique_for_overwrite<Space>();
  size_t next_ = 0;
  /// For a datagram that finds no space there, or is not for workers.
  std::vector<std::byte> spare_;
  MutableBytes prepared_;
  bool is_for_worker_ = false;
  WorkRing<Task, 128> ring_;
  /// A thread is sending, and others must not.
  std::atomic<bool> is_taken_ = false;
  /// A restarted node does not begin with its last life's numbers.
  std::atomic<uint32_t> last_cut_ = std::random_device()();
};

}  // namespace pagelend
