#include "swap/cgroup_files.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "os/fd.h"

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
  const Fd opened(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  return opened && write(opened.get(), word.data(), word.size()) >= 0;
}

std::vector<pid_t> processes_in(const fs::path& cgroup) {
  std::ifstream list(cgroup / "cgroup.procs");
  return {std::istream_iterator<pid_t>(list), {}};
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

}  // namespace pagelend::swap
