#include "os/crowding.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
/// The idle time of some of a machine's cores takes long to read.
constexpr Duration kLookIntervalInCpuset = 32ms;
/// A thread is disturbed if it has lately waited for a core for this part of the time.
constexpr double kDisturbed = 0.15;
/// Times are averaged over this long, which is several steps of the idle time.
constexpr std::chrono::duration<double> kRecalled = 40ms;
/// Cores are slow to wake, so even an overloaded machine can be idle for this part of the time.
constexpr double kSometimesIdle = 0.25;
/// But this many idle cores are room enough for a daemon's threads.
constexpr double kAmpleCores = 4;

}  // namespace

bool Crowding::is_quiet(Time now) {
  look(now);
  return cores_ > 1 && waiting_ < kDisturbed &&
         idle_cores_ > std::min(kSometimesIdle * static_cast<double>(cores_), kAmpleCores);
}

Duration Crowding::idle_time() const {
  return is_in_cpuset_ ? idle_time_of_usable_cores() : idle_time_of_machine();
}

void Crowding::look(Time now) {
  if (now - last_look_ < (is_in_cpuset_ ? kLookIntervalInCpuset : kLookInterval)) return;
  const Duration passed = now - std::exchange(last_look_, now);
  const auto follow = [passed](double& average, Duration& before, Duration total) {
    const double lately = 1.0 * (total - std::exchange(before, total)) / passed;
    average += (lately - average) * std::min(passed / kRecalled, 1.0);
  };
  follow(waiting_, waited_, time_waited_for_core());
  follow(idle_cores_, idle_time_, idle_time());
}

}  // namespace pagelend
