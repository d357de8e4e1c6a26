#include "heap/limits/slurm_step.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>

#include "abi/names.h"
#include "os/processes.h"
#include "os/units.h"

namespace pagelend::pager {
namespace {

namespace fs = std::filesystem;
using slurm::StepMark;

constexpr int kMaxGenerations = 64;

std::optional<StepMark> mark_of(pid_t process) {
  if (status_line(process, "Name:\t") != "slurmstepd" ||
      !status_line(process, "Uid:\t").starts_with("0\t"))
    return {};
  const std::string prefix = fmt::format("/memfd:{}", StepMark::kPrefix);
  std::error_code gone;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process), gone), end; entry != end;
       entry.increment(gone)) {
    const std::string name = read_symlink(entry->path(), gone);
    if (StepMark mark; name.starts_with(prefix) && mark.read(name.substr(prefix.size())))
      return mark;
  }
  return {};
}

// Zero stands for no limit. What is no size lets nothing be borrowed.
uint64_t borrow_bytes(const std::string& size, uint32_t parts = 1) try {
  return size == StepMark::kNone ? 0
                                 : std::max<uint64_t>(parse_borrow(size) / std::max(parts, 1U), 1);
} catch (const std::invalid_argument&) {
  return 1;
}

std::optional<StepMark> step_of_ancestors(pid_t process) {
  for (int generation = 0; generation < kMaxGenerations && process > 1; ++generation) {
    if (auto mark = mark_of(process)) return mark;
    const pid_t session = getsid(process);
    const bool leads_session = session == process;
    process = parent_of(process);
    if (leads_session || getsid(process) == session) continue;
    // An orphan is still in the session of slurmstepd, which has been adopted too.
    for (const pid_t sibling : listed_children_of(process)) {
      if (auto mark = getsid(sibling) == session ? mark_of(sibling) : std::nullopt) return mark;
    }
  }
  return {};
}

/// The process's lines in /proc/PID/cgroup that pass through a Slurm job's cgroup, as far as that.
std::set<std::string> jobs_cgroups_of(pid_t process) {
  std::set<std::string> found;
  std::ifstream lines(fmt::format("/proc/{}/cgroup", process));
  for (std::string line; std::getline(lines, line);) {
    if (const size_t job = line.find("/job_"); job != std::string::npos)
      found.insert(line.substr(0, line.find('/', job + 1)));
  }
  return found;
}

// A cgroup's name alone could be made up, so one of the step's tasks must be in it. An ancestor of
// the process, such as init, has adopted each slurmstepd.
std::optional<StepMark> step_in_same_cgroup(pid_t process) {
  const std::set<std::string> own = jobs_cgroups_of(process);
  const auto is_beside = [&](pid_t task) {
    return std::ranges::any_of(jobs_cgroups_of(task),
                               [&](auto& each) { return own.contains(each); });
  };
  for (int generation = 0; generation < kMaxGenerations && process > 1 && !own.empty();
       ++generation) {
    process = parent_of(process);
    for (const pid_t child : listed_children_of(process)) {
      auto mark = mark_of(child);
      if (mark && std::ranges::any_of(listed_children_of(child), is_beside)) return mark;
    }
  }
  return {};
}

}  // namespace

std::optional<StepMark> step_around(pid_t process) {
  auto mark = step_of_ancestors(process);
  return mark ? mark : step_in_same_cgroup(process);
}

kept::Terms terms_in(const StepMark& step, const kept::Terms& asked) {
  const uint64_t part = borrow_bytes(step.step_borrow, step.tasks);
  const auto [less, more] = std::minmax(asked.borrow_bytes, part);
  return {.borrow_bytes = less != 0 ? less : more,
          .slurm_borrow_bytes = borrow_bytes(step.job_borrow),
          .slurm_job_bytes =
              step.job_megabytes != 0 ? step.job_megabytes << 20U : asked.slurm_job_bytes,
          .is_licensed = step.is_licensed ? 1U : 0U};
}

}  // namespace pagelend::pager
