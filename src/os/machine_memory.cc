#include "os/machine_memory.h"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <limits>
#include <map>
#include <sstream>
#include <string>

#include "os/cgroup_settings.h"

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

}  // namespace

fs::path MemoryCgroup::limit_file() const {
  return path / (v1 ? "memory.limit_in_bytes" : "memory.max");
}

uint64_t MemoryCgroup::limit() const {
  uint64_t high = 0;
  if (v1 || !(std::istringstream(Override(path, "memory.high").owners()) >> high)) high = kNoLimit;
  return std::min(hard_limit(), high);
}

uint64_t MemoryCgroup::hard_limit() const {
  // Under v1, no limit shows as nearly 2^63.
  uint64_t bytes = read_number(limit_file(), kNoLimit);
  if (v1 && bytes < kNoLimit / 4)
    std::istringstream(Override(path, limit_file().filename()).owners()) >> bytes;
  return bytes;
}

uint64_t MemoryCgroup::usage() const {
  return read_number(path / (v1 ? "memory.usage_in_bytes" : "memory.current"), 0);
}

// The kernel counts pages marked MADV_FREE among the inactive file pages.
uint64_t MemoryCgroup::needed() const {
  auto stat = read_table(path / "memory.stat");
  const std::string prefix = v1 ? "total_" : "";
  const uint64_t unmapped = less(stat[prefix + "inactive_file"] + stat[prefix + "active_file"],
                                 stat[v1 ? "total_mapped_file" : "file_mapped"]);
  return less(usage(), unmapped);
}

// Shared memory is on the lists of anonymous pages, and pages marked MADV_FREE are not.
uint64_t MemoryCgroup::unreclaimable() const {
  auto stat = read_table(path / "memory.stat");
  const std::string prefix = v1 ? "total_" : "";
  const uint64_t kernel = std::max(stat["pagetables"] + stat["kernel_stack"],
                                   less(stat["kernel"], stat["slab_reclaimable"]));
  return stat[prefix + "active_anon"] + stat[prefix + "inactive_anon"] +
         stat[prefix + "unevictable"] + kernel + stat["sock"];
}

// Under v2, a cgroup without the memory controller counts in the nearest one above it that has it.
fs::path MemoryCgroup::kills_file() const {
  const char* name = v1 ? "memory.oom_control" : "memory.events.local";
  fs::path folder = path;
  for (std::error_code gone; !exists(folder / name, gone) && exists(folder / "cgroup.type", gone);)
    folder = folder.parent_path();
  return folder / name;
}

uint64_t MemoryCgroup::kills() const { return read_table(kills_file())["oom_kill"]; }

uint64_t kills_on_machine() { return read_table("/proc/vmstat")["oom_kill"]; }

std::vector<pid_t> MemoryCgroup::processes() const {
  std::ifstream list(path / "cgroup.procs");
  std::vector<pid_t> all{std::istream_iterator<pid_t>(list), {}};
  for (const fs::path& child : folders_in(path)) {
    std::ranges::copy(MemoryCgroup{child, v1}.processes(), std::back_inserter(all));
  }
  return all;
}

MachineMemory::MachineMemory(const fs::path& root, const std::string& process)
    : meminfo_(root / "proc/meminfo") {
  fs::path own;
  bool v1 = false;
  std::ifstream memberships(root / "proc" / process / "cgroup");
  for (std::string line; !v1 && std::getline(memberships, line);) {
    v1 = line.find(":memory:") != std::string::npos;
    if (v1 || line.starts_with("0::")) own = line.substr(line.find('/') + 1);
  }
  cgroups_.push_back({root / (v1 ? "sys/fs/cgroup/memory" : "sys/fs/cgroup"), v1});
  for (const fs::path& part : own) cgroups_.push_back({cgroups_.back().path / part, v1});
}

uint64_t MachineMemory::installed() const { return read_table(meminfo_)["MemTotal:"] * 1024; }

MachineMemory::Reading MachineMemory::read() const {
  auto kib = read_table(meminfo_);
  const uint64_t installed = kib["MemTotal:"] * 1024;
  Reading reading{installed, less(kib["MemAvailable:"], kib["Mapped:"]) * 1024};
  for (const MemoryCgroup& cgroup : cgroups_) {
    const uint64_t limit = cgroup.limit();
    if (limit >= installed) continue;
    reading.total = std::min(reading.total, limit);
    reading.spare = std::min(reading.spare, less(limit, cgroup.needed()));
  }
  return reading;
}

}  // namespace pagelend
