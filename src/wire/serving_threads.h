#pragma once

#include <list>

#include "core/lender/lender.h"
#include "core/memory/resident_set.h"
#include "os/crowding.h"
#include "wire/serving_thread.h"

namespace pagelend {

/// Decides how many threads answer a lender's fetches. They come when it is asked often and has
/// cores to spare. Otherwise there are none, and the loop answers. All methods are the loop's.
class ServingThreads {
 public:
  struct Options {
    /// Unless it is zero, that many stay from the first fetch on, whatever the node and its load.
    size_t fixed = 0;
    size_t cores = usable_cores();
    std::function<bool(Time)> has_spare_cores = std::bind_front(&Crowding::is_quiet, Crowding());
  };

  ServingThreads(Timers& timers, UdpTransport& transport, Lender& lender, Memory& memory,
                 ResidentSet& resident, Options options);
  ServingThreads(const ServingThreads&) = delete;
  ServingThreads& operator=(const ServingThreads&) = delete;
  ~ServingThreads() { stop(); }

  /// None is left when it returns, and none comes later.
  void stop();
  /// How many requests they have taken.
  uint64_t requests() const { return requests_; }

 private:
  void asked();
  void review();
  size_t needed(size_t on_duty);
  void hire();
  void release();

  Timers& timers_;
  UdpTransport& transport_;
  Lender& lender_;
  Memory& memory_;
  ResidentSet& resident_;
  size_t fixed_;
  size_t most_;
  std::function<bool(Time)> has_spare_cores_;
  /// Requests since `counted_`, to the loop or to threads.
  size_t asked_ = 0;
  Time counted_{};
  Time reviewed_{};
  Time busy_at_{};
  Time quiet_at_{};
  /// The cores that the threads have lately kept busy.
  double load_ = 0;
  uint64_t requests_ = 0;
  size_t charged_threads_ = 0;
  /// It is there while any thread is.
  std::optional<FetchSocket> socket_;
  std::list<ServingThread> threads_;
  Timer review_;
};

}  // namespace pagelend
