#include "os/crowding.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
/// In a cpuset, a thread is crowded if it waits for a core for this part of the time. With the
/// whole machine, runnable threads tell more, and only a quota of CPU time makes it wait much in
/// spite of them.
constexpr int kCrowdedPartInCpuset = 5;
constexpr int kCrowdedPart = 2;
constexpr Duration kCrowdedFor = 32ms;
/// The count of runnable threads swings widely, so this many looks are averaged.
constexpr double kLooksRecalled = 4;

}  // namespace

double Crowding::spare_cores(Time now) {
  if (now - last_look_ >= kLookInterval) look(now);
  const double spare = static_cast<double>(online_cores_) - runnable_;
  return now < crowded_until_ ? -1 : std::min(spare, static_cast<double>(usable_cores_ - 1));
}

void Crowding::look(Time now) {
  const Duration passed = now - std::exchange(last_look_, now);
  const Duration waited = time_waited_for_core();
  const int part = usable_cores_ < online_cores_ ? kCrowdedPartInCpuset : kCrowdedPart;
  if (waited - std::exchange(waited_, waited) > passed / part) {
    crowded_until_ = now + kCrowdedFor;
  }
  runnable_ += (static_cast<double>(runnable_threads()) - runnable_) / kLooksRecalled;
}

}  // namespace pagelend
