#include "os/cores.h"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <string>

#include "os/fd.h"

namespace pagelend {
namespace {

/// Room for as many cores as Linux supports.
using Cores = std::array<cpu_set_t, 8>;

Cores affinity() {
  Cores cores{};
  must(sched_getaffinity(0, sizeof cores, cores.data()), "sched_getaffinity");
  return cores;
}

}  // namespace

size_t usable_cores() { return CPU_COUNT_S(sizeof(Cores), affinity().data()); }

Duration idle_time_of_usable_cores() {
  const Cores cores = affinity();
  std::ifstream stat("/proc/stat");
  std::string line;
  std::getline(stat, line);  // The sum of all cores.
  int64_t ticks = 0;
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    size_t core = 0;
    int64_t busy = 0;
    int64_t idle = 0;
    int64_t awaiting_disk = 0;
    std::istringstream(line.substr(3)) >> core >> busy >> busy >> busy >> idle >> awaiting_disk;
    if (CPU_ISSET_S(core, sizeof cores, cores.data())) ticks += idle + awaiting_disk;
  }
  return ticks * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

Duration time_waited_for_core() {
  int64_t running_ns = 0;
  int64_t waiting_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> waiting_ns;
  return waiting_ns * 1ns;
}

}  // namespace pagelend
