#include "os/crowding.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
/// In a cpuset, a thread is crowded if it waits for a core for this part of the time. With the
/// whole machine, idle time tells more, and only a quota of CPU time makes it wait in spite of
/// that.
constexpr int kCrowdedPartInCpuset = 5;
constexpr int kCrowdedPart = 2;
constexpr Duration kCrowdedFor = 32ms;
/// Idle time is averaged over this long, which is several of its steps.
constexpr std::chrono::duration<double> kRecalled = 40ms;
/// Cores are slow to wake, so even an overloaded machine is idle for about this part of the time.
constexpr double kAlwaysIdle = 0.12;

}  // namespace

double Crowding::spare_cores(Time now) {
  if (now - last_look_ >= kLookInterval) look(now);
  const double spare = idle_cores_ - kAlwaysIdle * static_cast<double>(online_cores_);
  return now < crowded_until_ ? -1 : std::min(spare, static_cast<double>(usable_cores_ - 1));
}

void Crowding::look(Time now) {
  const Duration passed = now - std::exchange(last_look_, now);
  const Duration waited = time_waited_for_core();
  const int part = usable_cores_ < online_cores_ ? kCrowdedPartInCpuset : kCrowdedPart;
  if (waited - std::exchange(waited_, waited) > passed / part) {
    crowded_until_ = now + kCrowdedFor;
  }
  const Duration idle = idle_time_of_machine();
  const double lately = 1.0 * (idle - std::exchange(idle_time_, idle)) / passed;
  idle_cores_ += (lately - idle_cores_) * std::min(passed / kRecalled, 1.0);
}

}  // namespace pagelend
