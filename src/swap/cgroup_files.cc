#include "swap/cgroup_files.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "os/processes.h"
#include "swap/overrides.h"

namespace pagelend::swap {

namespace fs = std::filesystem;

MemoryCgroup cgroup_of(pid_t process) {
  return MachineMemory("/", std::to_string(process)).cgroups().back();
}

std::string read_word(const fs::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

uint64_t read_entry(const fs::path& file, std::string_view key) {
  std::ifstream table(file);
  uint64_t number = 0;
  for (std::string name; table >> name >> number;) {
    if (name == key) return number;
  }
  return 0;
}

bool write_word(const fs::path& file, std::string_view word) {
  const Fd opened(open(file.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
  return opened && write(opened.get(), word.data(), word.size()) >= 0;
}

std::vector<pid_t> processes_within(const fs::path& cgroup) {
  std::ifstream list(cgroup / "cgroup.procs");
  std::vector<pid_t> all{std::istream_iterator<pid_t>(list), {}};
  for (const fs::path& child : folders_in(cgroup)) {
    std::ranges::copy(processes_within(child), std::back_inserter(all));
  }
  return all;
}

std::vector<fs::path> folders_in(const fs::path& folder) {
  std::vector<fs::path> children;
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone), end; entry != end; entry.increment(gone)) {
    if (entry->is_directory(gone)) children.push_back(entry->path());
  }
  return children;
}

bool lies_within(const fs::path& cgroup, const fs::path& outer) {
  return std::ranges::mismatch(outer, cgroup).in1 == outer.end();
}

uint64_t owners_limit(const MemoryCgroup& cgroup) {
  const auto bytes = [](const std::string& word) {
    return word.empty() || word == "max" ? UINT64_MAX : std::strtoull(word.c_str(), nullptr, 10);
  };
  return std::min(bytes(read_word(cgroup.limit_file())),
                  bytes(Override(cgroup.path, "memory.high").owners()));
}

std::vector<pid_t> descendants_of(pid_t process) {
  std::vector<pid_t> all = listed_children_of(process);
  for (size_t next = 0; next < all.size(); ++next) {
    std::ranges::copy(listed_children_of(all[next]), std::back_inserter(all));
  }
  return all;
}

bool has_exited(const Fd& process) {
  pollfd exit{.fd = process.get(), .events = POLLIN};
  return poll(&exit, 1, 0) == 1;
}

}  // namespace pagelend::swap
