#include "os/crowding.h"

#include <fstream>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
/// A thread is crowded if it waits for a core for this part of the time.
constexpr int kCrowdedPart = 5;

Duration waited_so_far() {
  Duration::rep ran = 0;
  Duration::rep waited = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran >> waited;
  return Duration(waited);
}

}  // namespace

bool Crowding::crowded(Time now) {
  const Duration passed = now - last_look_;
  if (passed < (crowded_ ? 8 : 1) * kLookInterval) return crowded_;
  last_look_ = now;
  const Duration waited = waited_so_far();
  const Duration lately = waited - std::exchange(waited_, waited);
  crowded_ = !crowded_ && lately > passed / kCrowdedPart;
  return crowded_;
}

}  // namespace pagelend
