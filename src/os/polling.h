#pragma once

#include "core/base/types.h"

namespace pagelend {

/// Decides when the loop polls instead of sleeping. A sleeping core takes some 40 µs to wake, which
/// is a quarter of a remote fault. So the loop polls while jobs fault in quick succession, unless
/// others want its core.
class Polling {
 public:
  /// A job has faulted, and waits.
  void faulted(Time now);
  /// When polling should end. It may lie in the past.
  Time until() const { return until_; }

 private:
  bool crowded(Time now);

  Time last_fault_{};
  Duration usual_gap_ = 1ms;
  Time until_{};
  Time next_look_{};
  long preemptions_ = 0;
  bool crowded_ = false;
};

}  // namespace pagelend
