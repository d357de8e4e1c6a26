#include "os/polling.h"

#include <sys/resource.h>

#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLongestPoll = 400us;
constexpr Duration kLookInterval = 4ms;
constexpr long kMaxPreemptions = 1;

}  // namespace

void Polling::faulted(Time now) {
  const Duration gap = std::min(now - std::exchange(last_fault_, now), 2 * kLongestPoll);
  usual_gap_ += (gap - usual_gap_) / 8;
  if (usual_gap_ < kLongestPoll && !crowded(now)) until_ = now + kLongestPoll;
}

// Being preempted shows it, whatever the machine, the cpuset and the other work are.
bool Polling::crowded(Time now) {
  if (now < next_look_) return crowded_;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const long fresh = usage.ru_nivcsw - std::exchange(preemptions_, usage.ru_nivcsw);
  crowded_ = !crowded_ && fresh > kMaxPreemptions;
  next_look_ = now + (crowded_ ? 8 : 1) * kLookInterval;
  return crowded_;
}

}  // namespace pagelend
