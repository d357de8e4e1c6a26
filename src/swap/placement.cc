#include "swap/placement.h"

#include <fcntl.h>
#include <linux/bpf.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "os/job_mark.h"
#include "os/processes.h"
#include "swap/cgroup_files.h"
#include "swap/protocol.h"

namespace pagelend::swap {
namespace {

namespace fs = std::filesystem;

constexpr std::array kLimits{"memory.max",  "memory.high", "memory.swap.max", "cpu.max",
                             "cpuset.cpus", "cpuset.mems", "io.max"};
/// Newer kernels than our headers have more than __MAX_BPF_ATTACH_TYPE.
constexpr uint32_t kFilterKinds = 128;

// These keep a container or a service from devices and addresses.
bool has_filters(const fs::path& cgroup) {
  const Fd folder(open(cgroup.c_str(), O_RDONLY | O_CLOEXEC));
  for (uint32_t kind = 0; kind < kFilterKinds; ++kind) {
    bpf_attr request{};
    request.query.target_fd = static_cast<uint32_t>(folder.get());
    request.query.attach_type = kind;
    const bool answered = syscall(SYS_bpf, BPF_PROG_QUERY, &request, sizeof request) == 0;
    if (answered ? request.query.prog_cnt > 0 : errno == EPERM) return true;
  }
  return false;
}

bool has_limits(const fs::path& cgroup) {
  return std::ranges::any_of(kLimits, [&](const char* setting) {
    const std::string value = Override(cgroup, setting).owners();
    return !value.empty() && value != "max";
  });
}

// A cgroup of the job's own needs a parent without processes. Of all that may lie above a starter,
// only the root and systemd's slices belong to no single service or allocation.
std::optional<MemoryCgroup> parent_for(const MemoryCgroup& starters) {
  const fs::path root = MachineMemory().cgroups().front().path;
  if (starters.v1 || starters.path == root) return starters;
  const fs::path parent = starters.path.parent_path();
  if (parent != root && parent.extension() != ".slice") return std::nullopt;
  if (has_limits(starters.path) || has_filters(starters.path)) return std::nullopt;
  return MemoryCgroup{parent};
}

bool was_started_by(pid_t process, uid_t user) {
  const std::string users = status_line(process, "Uid:");
  return user == 0 || (process > 0 && (users.empty() || std::stoul(users) == user));
}

}  // namespace

std::unique_ptr<JobCgroup> Placement::place(const Caller& caller,
                                            const std::vector<pid_t>& companions) {
  const MemoryCgroup starters = cgroup_of(caller.pid);
  const auto is_there = [&](pid_t process) {
    return cgroup_of(process).path == starters.path && belongs_to(process, caller.uid);
  };
  if (companions.size() != kCompanions || !is_there(caller.pid) || !is_there(companions.front())) {
    throw std::runtime_error("the caller has gone, or is no command of pagelend run's");
  }
  const std::optional<MemoryCgroup> parent = parent_for(starters);
  if (!parent) return borrow(starters, caller, companions.back());
  auto own = std::make_unique<OwnCgroup>(
      *parent, fmt::format("{}{}-{}", kJobCgroupPrefix, getpid(), ++made_));
  // systemd gives every unit this limit.
  write_word(own->path() / "pids.max", read_word(starters.path / "pids.max"));
  // The relay must miss exactly the signals that the command misses.
  own->add(companions.front());
  own->add(caller.pid);
  return own;
}

std::unique_ptr<JobCgroup> Placement::borrow(const MemoryCgroup& cgroup, const Caller& caller,
                                             pid_t keeper) {
  if (read_word(cgroup.path / "memory.high").empty()) {
    throw std::runtime_error(
        fmt::format("its cgroup {} has no memory controller. Have the cgroup's manager enable that",
                    cgroup.path.native()));
  }
  const auto may_swap = [&](pid_t process) { return was_started_by(process, caller.uid); };
  if (lies_within(cgroup_of(getpid()).path, cgroup.path) ||
      !std::ranges::all_of(cgroup.processes(), may_swap)) {
    throw std::runtime_error(fmt::format(
        "it may not leave its cgroup {}, where the swap service or other users' processes would "
        "swap with it. Give it a cgroup of its own, as srun and systemd-run --user --scope do",
        cgroup.path.native()));
  }
  std::erase_if(borrowed_, [](const auto& each) { return each.second.expired(); });
  auto limits = borrowed_[cgroup.path].lock();
  if (!limits) borrowed_[cgroup.path] = limits = std::make_shared<BorrowedCgroup::Limits>();
  return std::make_unique<BorrowedCgroup>(cgroup, limits, keeper, job_mark_of(caller.pid));
}

}  // namespace pagelend::swap
