#include "swap/cgroup_files.h"

#include <poll.h>

#include <algorithm>
#include <fstream>

namespace pagelend::swap {

namespace fs = std::filesystem;

MemoryCgroup cgroup_of(pid_t process) {
  return MachineMemory("/", std::to_string(process)).cgroups().back();
}

uint64_t read_entry(const fs::path& file, std::string_view key) {
  std::ifstream table(file);
  uint64_t number = 0;
  for (std::string name; table >> name >> number;) {
    if (name == key) return number;
  }
  return 0;
}

bool lies_within(const fs::path& cgroup, const fs::path& outer) {
  return std::ranges::mismatch(outer, cgroup).in1 == outer.end();
}

bool has_exited(const Fd& process) {
  pollfd exit{.fd = process.get(), .events = POLLIN};
  return poll(&exit, 1, 0) == 1;
}

}  // namespace pagelend::swap
