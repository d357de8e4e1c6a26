#include "files/mount/covered.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "files/mount/mount.h"
#include "os/processes.h"

namespace pagelend::mount {
namespace {

struct Line {
  int parent = 0;
  std::string device;
  /// What it shows of its file system, and where. Both end in a slash.
  std::string root;
  std::string place;
  bool is_ours = false;
};

std::map<int, Line> table_of(pid_t process) {
  std::map<int, Line> table;
  std::ifstream lines(fmt::format("/proc/{}/mountinfo", process));
  for (std::string text; std::getline(lines, text);) {
    int id = 0;
    Line line{.is_ours = text.find(fmt::format(" - {} ", kType)) != std::string::npos};
    std::istringstream(text) >> id >> line.parent >> line.device >> line.root >> line.place;
    for (std::string* path : {&line.root, &line.place}) {
      if (!path->ends_with('/')) *path += '/';
    }
    table.emplace(id, std::move(line));
  }
  return table;
}

std::string as_in_a_table(std::string_view path) {
  std::string text;
  for (const char letter : path) {
    const bool is_plain = std::string_view(" \t\n\\").find(letter) == std::string_view::npos;
    text += is_plain ? std::string(1, letter) : fmt::format("\\{:03o}", int{letter});
  }
  return text + '/';
}

/// One for each table that may differ from the others.
std::vector<pid_t> viewers() {
  std::set<std::pair<std::string, std::string>> views;
  std::vector<pid_t> processes = all_processes();
  std::erase_if(processes, [&](pid_t process) {
    const auto link = [process](const char* name) {
      std::error_code has_gone;
      return std::filesystem::read_symlink(fmt::format("/proc/{}/{}", process, name), has_gone);
    };
    return !views.emplace(link("ns/mnt"), link("root")).second;
  });
  return processes;
}

}  // namespace

BoundPaths::BoundPaths() {
  for (const pid_t process : viewers()) {
    for (const auto& [id, line] : table_of(process)) {
      if (line.is_ours) roots_.insert(line.root);
    }
  }
}

bool BoundPaths::has(std::string_view path) const {
  const std::string root = as_in_a_table(path);
  return roots_.contains(root) || roots_.contains(root + "/deleted/");
}

bool is_mounted(dev_t device) {
  const std::string wanted = fmt::format("{}:{}", major(device), minor(device));
  return std::ranges::any_of(table_of(getpid()), [&](const auto& each) {
    return each.second.is_ours && each.second.device == wanted;
  });
}

bool is_covered(std::string_view path) {
  const std::string wanted = as_in_a_table(path);
  return std::ranges::any_of(viewers(), [&](pid_t process) {
    const std::map<int, Line> table = table_of(process);
    return std::ranges::any_of(table, [&](const auto& each) {
      const std::string& place = each.second.place;
      const auto parent = table.find(each.second.parent);
      if (parent == table.end()) return false;
      const Line& below = parent->second;
      return below.is_ours && place.starts_with(below.place) &&
             (below.root + place.substr(below.place.size())).starts_with(wanted);
    });
  });
}

}  // namespace pagelend::mount
