#pragma once

// A task that pagelend adds to a job counts against its limits, and the program's own next thread
// may then be refused.

#include <filesystem>
#include <fstream>
#include <sstream>

namespace pagelend {

inline constexpr long kPlentyOfTasks = 1024;

inline bool is_short_of_tasks(std::filesystem::path cgroup) {
  for (; cgroup.has_relative_path(); cgroup = cgroup.parent_path()) {
    long most = 0;
    long present = 0;
    if (std::ifstream(cgroup / "pids.max") >> most &&
        std::ifstream(cgroup / "pids.current") >> present && most - present < kPlentyOfTasks)
      return true;
  }
  return false;
}

// A line of the file is "number:controllers:path", and names no controller under cgroup v2.
inline bool cgroups_have_plenty_of_tasks(pid_t process) {
  std::ifstream lines("/proc/" + std::to_string(process) + "/cgroup");
  for (std::string number, controllers, path; std::getline(lines, number, ':') &&
                                              std::getline(lines, controllers, ':') &&
                                              std::getline(lines, path);) {
    if (!controllers.empty() && controllers != "pids") continue;
    if (is_short_of_tasks(("/sys/fs/cgroup/" + controllers).append(path))) return false;
  }
  return true;
}

inline bool has_plenty_of_tasks(pid_t process) {
  if (!cgroups_have_plenty_of_tasks(process)) return false;
  // Unlike prlimit, this needs no capability for another user's process.
  constexpr std::string_view kName = "Max processes";
  std::ifstream limits("/proc/" + std::to_string(process) + "/limits");
  for (std::string line; std::getline(limits, line);) {
    if (!line.starts_with(kName)) continue;
    long most = 0;
    const bool is_limited =
        static_cast<bool>(std::istringstream(line.substr(kName.size())) >> most);
    return !is_limited || most > kPlentyOfTasks;
  }
  return false;
}

}  // namespace pagelend
