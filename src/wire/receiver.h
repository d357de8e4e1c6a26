#pragma once

#include <mutex>

#include "os/event_loop.h"
#include "wire/counters.h"
#include "wire/link.h"
#include "wire/page_landing.h"
#include "wire/pieces.h"

namespace pagelend {

/// Takes datagrams from a socket, joins their pieces and hands them to the loop. While many pages
/// are expected, workers take them instead, and the loop gets only what is left without the pages.
class Receiver final : WorkerPool::Queue {
 public:
  Receiver(EventLoop& loop, int socket, WireCounters& counters, PageLanding& landing,
           Link::Arrived arrived);
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;
  ~Receiver() override { workers_.remove(*this); }

  /// Until `listen`, arrivals wait in the kernel and wake nobody.
  void stop_listening() { readable_.set_events(0); }
  void listen();
  bool is_left_to_workers() const { return is_left_to_workers_; }

 private:
  /// Packets whose bytes lie one after another.
  struct Inbox {
    std::vector<Packets> packets;
    std::vector<std::byte> bytes;
  };
  using Room = std::array<std::byte, 65536>;

  bool has_work() const override { return is_left_to_workers(); }
  bool is_staffed() const override { return is_dry_ && reading_ > 0; }
  bool run_one() override;
  bool collect() override;

  std::optional<Packets> read(Room& room) const;
  void receive();
  void empty_inbox();
  void hand_over(const Packets& packets);

  Timers& timers_;
  WorkerPool& workers_;
  int socket_;
  WireCounters& counters_;
  PageLanding& landing_;
  Link::Arrived arrived_;
  /// It is resident only as far as it has been used.
  std::unique_ptr<Room> room_ = std::make_unique_for_overwrite<Room>();
  Joiner joiner_{Link::kMaxDatagramBytes};
  Watch readable_;
  Inbox opened_;
  alignas(kCacheLine) std::atomic<bool> is_left_to_workers_ = false;
  /// Threads that may be about to add to the inbox.
  alignas(kCacheLine) std::atomic<size_t> reading_ = 0;
  /// The last of them found nothing, so one is enough to watch the socket.
  std::atomic<bool> is_dry_ = true;
  alignas(kCacheLine) std::atomic<size_t> inbox_bytes_ = 0;
  std::mutex inbox_mutex_;
  Inbox inbox_;
};

}  // namespace pagelend
