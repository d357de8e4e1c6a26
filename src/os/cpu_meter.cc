#include "os/cpu_meter.h"

#include <ctime>

namespace pagelend {

Duration CpuMeter::total(const std::vector<pid_t>& processes) {
  std::map<pid_t, Duration> now;
  for (const pid_t process : processes) {
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(process, &clock) != 0) continue;
    if (mode_ == Mode::user) --clock;  // From the kernel's CPUCLOCK_SCHED to its CPUCLOCK_VIRT.
    if (clock_gettime(clock, &time) != 0) continue;
    const Duration used = time.tv_sec * 1s + time.tv_nsec * 1ns;
    if (now.emplace(process, used).second) total_ += used - std::min(used, seen_[process]);
  }
  seen_ = std::move(now);
  return total_;
}

}  // namespace pagelend
