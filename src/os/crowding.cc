#include "os/crowding.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
/// A thread is disturbed if it waits for a core for this part of the time. In a cpuset that shows
/// that no core is spare. With the whole machine, it takes a longer wait, as under a CPU quota.
constexpr int kDisturbedPart = 5;
constexpr int kCrowdedPart = 2;
constexpr Duration kCrowdedFor = 32ms;
/// Idle time is averaged over this long, which is several of its steps.
constexpr std::chrono::duration<double> kRecalled = 40ms;
/// Cores are slow to wake, so even an overloaded machine is idle for between these parts of the
/// time.
constexpr double kAlwaysIdle = 0.12;
constexpr double kSometimesIdle = 0.25;

}  // namespace

bool Crowding::is_crowded(Time now) {
  if (now - last_look_ >= kLookInterval) look(now);
  return now < crowded_until_;
}

double Crowding::spare_cores(Time now) {
  if (is_crowded(now)) return -1;
  const double spare = idle_cores_ - kAlwaysIdle * static_cast<double>(online_cores_);
  return std::min(spare, static_cast<double>(usable_cores_ - 1));
}

bool Crowding::is_quiet(Time now) {
  return spare_cores(now) > 0 && now >= disturbed_until_ &&
         idle_cores_ > kSometimesIdle * static_cast<double>(online_cores_);
}

void Crowding::look(Time now) {
  const Duration passed = now - std::exchange(last_look_, now);
  const Duration before = std::exchange(waited_, time_waited_for_core());
  const int part = usable_cores_ < online_cores_ ? kDisturbedPart : kCrowdedPart;
  if (waited_ - before > passed / kDisturbedPart) disturbed_until_ = now + kCrowdedFor;
  if (waited_ - before > passed / part) crowded_until_ = now + kCrowdedFor;
  const Duration idle = idle_time_of_machine();
  const double lately = 1.0 * (idle - std::exchange(idle_time_, idle)) / passed;
  idle_cores_ += (lately - idle_cores_) * std::min(passed / kRecalled, 1.0);
}

}  // namespace pagelend
