#include "os/cores.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <charconv>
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

/// The number that starts a word of a short file in /proc, or zero. Words count from zero.
double number_in(const Fd& file, size_t word) {
  std::array<char, 128> buffer{};
  std::string_view text(buffer.data(),
                        std::max<ssize_t>(pread(file.get(), buffer.data(), buffer.size(), 0), 0));
  for (; word > 0; --word) text.remove_prefix(text.find(' ') + 1);
  double number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

}  // namespace

size_t usable_cores() { return CPU_COUNT_S(sizeof(Cores), affinity().data()); }

size_t online_cores() { return static_cast<size_t>(sysconf(_SC_NPROCESSORS_ONLN)); }

Duration idle_time_of_machine() {
  static const Fd file(open("/proc/uptime", O_RDONLY | O_CLOEXEC));
  return std::chrono::duration_cast<Duration>(number_in(file, 1) * 1s);
}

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
  thread_local const Fd file(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  return std::chrono::duration_cast<Duration>(number_in(file, 1) * 1ns);
}

}  // namespace pagelend
