#pragma once

#include <sys/epoll.h>

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "core/base/timers.h"
#include "os/fd.h"
#include "os/polling.h"

namespace pagelend {

/// Drives the core: waits for descriptors and deadlines, and hands in the time. Everything runs on
/// the thread that calls `run`. Other threads may call `post` only.
class EventLoop {
 public:
  EventLoop();

  Timers& timers() { return timers_; }
  /// Reads the clock and hands it to the core. The loop does so before each handler.
  Time refresh_time();

  void run();
  void stop() { stopped_ = true; }

  /// Runs `task` on the loop's thread.
  void post(std::function<void()> task);

  Polling& polling() { return polling_; }

 private:
  friend class Watch;

  void turn();
  void run_posted();

  Timers timers_;
  Fd epoll_;
  Fd wake_;
  /// The events of this turn that are still to be handled. Each points to its watch, or is null.
  std::array<epoll_event, 64> events_{};
  std::span<epoll_event> ready_;
  Crowding crowding_;
  Polling polling_{crowding_};
  bool stopped_ = false;
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_;
};

/// Calls a handler while a descriptor is ready (level-triggered). Destroy the watch before closing
/// the descriptor. Its own handler may destroy it.
class Watch {
 public:
  Watch(EventLoop& loop, int fd, uint32_t events, std::function<void(uint32_t events)> handler);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  void set_events(uint32_t events);

 private:
  friend class EventLoop;
  using Handler = std::function<void(uint32_t events)>;

  EventLoop& loop_;
  int fd_;
  std::shared_ptr<Handler> handler_;
  uint32_t events_;
};

}  // namespace pagelend
