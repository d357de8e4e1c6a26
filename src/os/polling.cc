#include "os/polling.h"

#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLongestPoll = 400us;

}  // namespace

void Polling::faulted(Time now) {
  const Duration gap = std::min(now - std::exchange(last_fault_, now), 2 * kLongestPoll);
  usual_gap_ += (gap - usual_gap_) / 8;
  if (usual_gap_ < kLongestPoll && crowding_.is_quiet(now)) {
    stay_awake_until(now + kLongestPoll);
  }
}

}  // namespace pagelend
