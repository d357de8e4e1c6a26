#include "config/machine_memory.h"

#include <algorithm>
#include <fstream>
#include <limits>
#include <map>
#include <string>

namespace pagelend {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kNoLimit = std::numeric_limits<uint64_t>::max();

uint64_t less(uint64_t value, uint64_t part) { return value - std::min(value, part); }

/// The file's number, or `otherwise` if it is missing or says "max".
uint64_t read_number(const fs::path& file, uint64_t otherwise) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? number : otherwise;
}

/// Lines that start with a name and a number.
std::map<std::string, uint64_t> read_table(const fs::path& file) {
  std::map<std::string, uint64_t> table;
  std::ifstream lines(file);
  for (std::string name; lines >> name && lines >> table[name];) {
    lines.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return table;
}

uint64_t limit_of(const fs::path& cgroup, bool v1) {
  if (v1) return read_number(cgroup / "memory.limit_in_bytes", kNoLimit);
  return std::min(read_number(cgroup / "memory.max", kNoLimit),
                  read_number(cgroup / "memory.high", kNoLimit));
}

/// The kernel counts pages marked MADV_FREE among the inactive file pages.
uint64_t needed_in(const fs::path& cgroup, bool v1) {
  auto stat = read_table(cgroup / "memory.stat");
  const std::string prefix = v1 ? "total_" : "";
  const uint64_t unmapped = less(stat[prefix + "inactive_file"] + stat[prefix + "active_file"],
                                 stat[v1 ? "total_mapped_file" : "file_mapped"]);
  return less(read_number(cgroup / (v1 ? "memory.usage_in_bytes" : "memory.current"), 0), unmapped);
}

}  // namespace

MachineMemory::MachineMemory(const fs::path& root) : meminfo_(root / "proc/meminfo") {
  fs::path own;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; !cgroup_v1_ && std::getline(memberships, line);) {
    cgroup_v1_ = line.find(":memory:") != std::string::npos;
    if (cgroup_v1_ || line.starts_with("0::")) own = line.substr(line.find('/') + 1);
  }
  cgroups_.push_back(root / (cgroup_v1_ ? "sys/fs/cgroup/memory" : "sys/fs/cgroup"));
  for (const fs::path& part : own) cgroups_.push_back(cgroups_.back() / part);
}

MachineMemory::Reading MachineMemory::read() const {
  auto kib = read_table(meminfo_);
  const uint64_t installed = kib["MemTotal:"] * 1024;
  Reading reading{installed, less(kib["MemAvailable:"], kib["Mapped:"]) * 1024};
  for (const fs::path& cgroup : cgroups_) {
    const uint64_t limit = limit_of(cgroup, cgroup_v1_);
    if (limit >= installed) continue;
    reading.total = std::min(reading.total, limit);
    reading.spare = std::min(reading.spare, less(limit, needed_in(cgroup, cgroup_v1_)));
  }
  return reading;
}

}  // namespace pagelend
