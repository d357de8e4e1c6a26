#include "os/crowding.h"

#include <sys/resource.h>

#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
constexpr long kMaxPreemptions = 1;

}  // namespace

bool Crowding::crowded(Time now) {
  if (now < next_look_) return crowded_;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const long fresh = usage.ru_nivcsw - std::exchange(preemptions_, usage.ru_nivcsw);
  crowded_ = !crowded_ && fresh > kMaxPreemptions;
  next_look_ = now + (crowded_ ? 8 : 1) * kLookInterval;
  return crowded_;
}

}  // namespace pagelend
