#pragma once

#include <atomic>

#include "config/config.h"
#include "core/base/lifetime.h"
#include "os/event_loop.h"
#include "store/workers.h"

namespace pagelend {

/// Goes on looking up the hosts that had no address at the start, as happens when machines
/// return before their name server does.
class LateNames {
 public:
  using Found = std::function<void(size_t still_unknown)>;

  /// Fills the addresses into `hosts`, and then calls `found`.
  LateNames(EventLoop& loop, std::vector<Host>& hosts, Found found);
  LateNames(const LateNames&) = delete;
  LateNames& operator=(const LateNames&) = delete;
  /// Waits for at most one look-up.
  ~LateNames() { ending_ = true; }

 private:
  void look_later();
  void look();
  void take(const std::vector<Host>& hosts);

  EventLoop& loop_;
  std::vector<Host>& hosts_;
  Found found_;
  Duration pause_ = 1s;
  Timer look_;
  std::atomic<bool> ending_ = false;
  Lifetime lifetime_;
  Workers workers_;
};

}  // namespace pagelend
