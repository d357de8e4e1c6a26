#include "os/polling.h"

#include <sys/resource.h>

#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLongestPoll = 400us;
constexpr Duration kLookInterval = 4ms;
constexpr long kMaxPreemptions = 1;
static int mode=getenv("MODE")?atoi(getenv("MODE")):0;

}  // namespace

void Polling::faulted(Time now) {
  const Duration gap = std::min(now - std::exchange(last_fault_, now), 2 * kLongestPoll);
  usual_gap_ += (gap - usual_gap_) / 8;
  if ((mode==1||mode==2) && usual_gap_ < kLongestPoll && (mode==1||!crowded(now))) until_ = now + kLongestPoll;
  if (mode>=3) until_={};
}
void Polling::resumed(Time now) {
  if (mode>=3 && usual_gap_ < kLongestPoll && (mode==3||!crowded(now))) until_ = now + 80us;
}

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
