#include "os/crowding.h"

#include <utility>

#include "os/cores.h"

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
/// A thread is crowded if it waits for a core for this part of the time.
constexpr int kCrowdedPart = 5;

}  // namespace

bool Crowding::crowded(Time now) {
  const Duration passed = now - last_look_;
  if (passed < (crowded_ ? 8 : 1) * kLookInterval) return crowded_;
  last_look_ = now;
  const Duration waited = time_waited_for_core();
  const Duration lately = waited - std::exchange(waited_, waited);
  crowded_ = !crowded_ && lately > passed / kCrowdedPart;
  return crowded_;
}

}  // namespace pagelend
