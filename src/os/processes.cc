#include "os/processes.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <memory>
#include <sstream>

namespace pagelend {
namespace {

/// The kernel's PF_EXITING.
constexpr unsigned kExiting = 4;

std::vector<pid_t> tasks_in(const std::string& folder) {
  std::vector<pid_t> pids;
  std::error_code unknown;
  for (std::filesystem::directory_iterator entry(folder, unknown), end; entry != end;
       entry.increment(unknown)) {
    const long pid = std::strtol(entry->path().filename().c_str(), nullptr, 10);
    if (pid > 0) pids.push_back(static_cast<pid_t>(pid));
  }
  return pids;
}

// The program's name comes second, and may hold anything but a null.
ProcessStat read_stat(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  const auto skip = [&](int count) {
    while (count-- > 0) fields >> line;
  };
  ProcessStat stat;
  int64_t start_ticks = 0;
  uint64_t end_of_code = 0;
  fields >> stat.state >> stat.parent;
  skip(4);
  fields >> stat.flags;
  skip(10);
  fields >> stat.threads;
  skip(1);
  fields >> start_ticks;
  stat.start = start_ticks * (Duration(1s) / sysconf(_SC_CLK_TCK));
  skip(4);
  fields >> end_of_code;
  skip(24);
  fields >> stat.exit_status;
  stat.has_program = end_of_code != 0;
  return fields ? stat : ProcessStat();
}

}  // namespace

bool ProcessStat::is_exiting() const { return state == 0 || (flags & kExiting) != 0; }

ProcessStat stat_of(pid_t process) { return read_stat(fmt::format("/proc/{}/stat", process)); }

ProcessStat stat_of_thread(pid_t thread) {
  return read_stat(fmt::format("/proc/{0}/task/{0}/stat", thread));
}

std::string status_line(pid_t pid, std::string_view name) {
  std::ifstream text(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(text, line);) {
    if (line.starts_with(name)) return line.substr(name.size());
  }
  return {};
}

bool is_stopped(pid_t pid) {
  return ProcessStat{.state = status_line(pid, "State:\t")[0]}.is_stopped();
}

pid_t parent_of(pid_t pid) {
  return static_cast<pid_t>(std::strtol(status_line(pid, "PPid:\t").c_str(), nullptr, 10));
}

pid_t own_id_of(pid_t thread) {
  const std::string ids = "\t" + status_line(thread, "NSpid:\t");
  return static_cast<pid_t>(std::strtol(ids.c_str() + ids.rfind('\t'), nullptr, 10));
}

bool belongs_to(pid_t pid, uid_t user) {
  struct stat status{};
  return user == 0 ||
         (stat(fmt::format("/proc/{}/mem", pid).c_str(), &status) == 0 && status.st_uid == user);
}

std::vector<std::string> environment_of(pid_t pid) {
  std::vector<std::string> entries;
  // One read gets all of it, even if the process runs another program meanwhile.
  constexpr size_t kMaxBytes = size_t{2} << 20U;
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxBytes);
  std::ifstream text;
  text.rdbuf()->pubsetbuf(buffer.get(), kMaxBytes);
  text.open(fmt::format("/proc/{}/environ", pid));
  for (std::string entry; std::getline(text, entry, '\0');) entries.push_back(entry);
  return entries;
}

bool has_variable(pid_t pid, std::string_view entry) {
  return std::ranges::count(environment_of(pid), entry) > 0;
}

Fd open_process(pid_t pid) { return Fd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

// Mostly the leader settles it. A session's first group is taken to be orphaned.
bool is_orphaned(pid_t group) {
  const auto anchors = [group](pid_t each) {
    if (getpgid(each) != group || status_line(each, "State:\t").starts_with('Z')) return false;
    const pid_t parent = parent_of(each);
    return parent != 0 && getpgid(parent) != group && getsid(parent) == getsid(each);
  };
  return getsid(group) == group ||
         (!anchors(group) && std::ranges::none_of(all_processes(), anchors));
}

std::vector<pid_t> all_processes() { return tasks_in("/proc"); }

std::vector<pid_t> threads_of(pid_t process) {
  return tasks_in(fmt::format("/proc/{}/task", process));
}

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> pids = all_processes();
  std::erase_if(
      pids, [parent](pid_t pid) { return status_line(pid, "PPid:\t") != std::to_string(parent); });
  return pids;
}

std::vector<pid_t> listed_children_of(pid_t parent) {
  std::vector<pid_t> children;
  for (const pid_t thread : threads_of(parent)) {
    std::ifstream list(fmt::format("/proc/{}/task/{}/children", parent, thread));
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

}  // namespace pagelend
