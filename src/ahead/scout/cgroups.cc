#include "ahead/scout/cgroups.h"

#include <fcntl.h>

#include <fstream>
#include <set>
#include <string>

#include "os/fd.h"
#include "os/task_limits.h"

namespace pagelend::ahead {
namespace {

// A line of the file is "number:controllers:path", and names no controller under cgroup v2.
std::set<std::string> cpu_cgroups_of(const std::string& process) {
  std::set<std::string> v1;
  std::set<std::string> v2;
  std::ifstream lines("/proc/" + process + "/cgroup");
  for (std::string number, controllers, path; std::getline(lines, number, ':') &&
                                              std::getline(lines, controllers, ':') &&
                                              std::getline(lines, path);) {
    if (!controllers.empty() && controllers.find("cpu") == std::string::npos) continue;
    (controllers.empty() ? v2 : v1).insert(fmt::format("/sys/fs/cgroup/{}{}", controllers, path));
  }
  return v1.empty() ? v2 : v1;
}

}  // namespace

bool share_cpu_cgroups(pid_t process) {
  if (!cgroups_have_plenty_of_tasks(process)) return false;
  const std::set<std::string> own = cpu_cgroups_of("self");
  for (const std::string& folder : cpu_cgroups_of(std::to_string(process))) {
    // A path that goes up leaves the cgroups that this process can see.
    if (own.contains(folder) || (folder + "/").find("/../") != std::string::npos) continue;
    const std::string members = folder + "/cgroup.procs";
    const Fd file(must(open(members.c_str(), O_WRONLY | O_CLOEXEC), "cannot open {}", members));
    must(write(file.get(), "0", 1), "cannot join {}", folder);
  }
  return true;
}

}  // namespace pagelend::ahead
