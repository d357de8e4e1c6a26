#pragma once

#include <algorithm>

#include "os/crowding.h"

namespace pagelend {

/// Decides when the loop polls instead of sleeping. A sleeping core takes some 40 µs to wake, which
/// is a quarter of a remote fault. So the loop polls while jobs fault in quick succession, unless
/// others want its core.
class Polling {
 public:
  explicit Polling(Crowding& crowding) : crowding_(crowding) {}

  /// A job has faulted, or a volume's client has asked, and waits.
  void faulted(Time now);
  /// For a reply that is due sooner than a core can wake.
  void stay_awake_until(Time time) { until_ = std::max(until_, time); }
  /// When polling should end. It may lie in the past.
  Time until() const { return until_; }

 private:
  Crowding& crowding_;
  Time last_fault_{};
  Duration usual_gap_ = 1ms;
  Time until_{};
};

}  // namespace pagelend
