#include "swap/fence.h"

#include <sys/xattr.h>

#include <algorithm>
#include <array>

#include "swap/cgroup_files.h"

namespace pagelend::swap {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOldSetting = "trusted.pagelend.swap";

}  // namespace

// Under cgroup v2 a limit binds everything below it, so the way down to a job must be open, and is
// opened only once all that branches off it is closed. Under v1 each cgroup has its own setting.
void Fence::enclose(const fs::path& cgroup, const std::set<fs::path>& jobs) const {
  if (jobs.contains(cgroup)) return;
  const bool on_the_way =
      !root_.v1 && (cgroup == root_.path || std::ranges::any_of(jobs, [&](const fs::path& job) {
                      return lies_within(job, cgroup);
                    }));
  if (on_the_way || root_.v1) {
    for (const fs::path& child : folders_in(cgroup)) enclose(child, jobs);
  }
  on_the_way ? open(cgroup) : close(cgroup);
}

void Fence::lift(const fs::path& cgroup) const {
  open(cgroup);
  for (const fs::path& child : folders_in(cgroup)) lift(child);
}

void Fence::close(const fs::path& cgroup) const {
  const std::string old = read_word(cgroup / setting());
  if (old.empty() || old == "0") return;
  setxattr(cgroup.c_str(), kOldSetting, old.data(), old.size(), 0);
  write_word(cgroup / setting(), "0");
}

void Fence::open(const fs::path& cgroup) const {
  std::array<char, 32> old{};
  if (getxattr(cgroup.c_str(), kOldSetting, old.data(), old.size() - 1) <= 0) return;
  write_word(cgroup / setting(), old.data());
  removexattr(cgroup.c_str(), kOldSetting);
}

}  // namespace pagelend::swap
