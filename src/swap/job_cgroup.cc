#include "swap/job_cgroup.h"

#include <sys/stat.h>

#include "os/descendants.h"
#include "os/job_mark.h"
#include "os/stopped_processes.h"
#include "swap/blocks.h"
#include "swap/cgroup_files.h"

namespace pagelend::swap {
namespace {

namespace fs = std::filesystem;

/// Other jobs wait meanwhile.
constexpr Duration kStopPatience = 20ms;

uint64_t read_bytes(const fs::path& file) {
  return std::strtoull(read_word(file).c_str(), nullptr, 10);
}

bool remove_cgroups(const fs::path& cgroup) {
  for (const fs::path& child : folders_in(cgroup)) remove_cgroups(child);
  return rmdir(cgroup.c_str()) == 0 || errno == ENOENT;
}

bool limit_children_of(const fs::path& cgroup) {
  return write_word(cgroup / "cgroup.subtree_control", "+memory");
}

}  // namespace

void JobCgroup::kill() {
  StoppedProcesses job([this](pid_t each) { return lies_within(cgroup_of(each).path, path()); });
  job.stop([this] { return processes(); }, kStopPatience);
  job.kill();
}

uint64_t JobCgroup::charged() const { return cgroup_.usage() / jobs(); }

uint64_t JobCgroup::swapped() const {
  return cgroup_.v1 ? read_entry(path() / "memory.stat", "total_swap")
                    : read_bytes(path() / "memory.swap.current") / jobs();
}

uint64_t JobCgroup::major_faults() const {
  return read_entry(path() / "memory.stat", "pgmajfault") / jobs();
}

uint64_t JobCgroup::killed_for_memory() const {
  if (!is_own()) return 0;
  return read_entry(path() / (cgroup_.v1 ? "memory.oom_control" : "memory.events"), "oom_kill");
}

OwnCgroup::OwnCgroup(const MemoryCgroup& parent, const std::string& name)
    : JobCgroup({parent.path / name, parent.v1}), leaf_(parent.v1 ? path() : path() / "processes") {
  must(parent.v1 || limit_children_of(parent.path) ? 0 : -1,
       "cannot limit memory below the cgroup {}", parent.path.native());
  must(mkdir(path().c_str(), 0755), "cannot create the cgroup {}", path().native());
  if (parent.v1) {
    // It has inherited the fence's zero. Swapping costs no more here than reading a file again.
    write_word(path() / "memory.swappiness", "100");
  } else {
    // The parent's manager cannot take the controller away now, which would empty the account.
    limit_children_of(path());
    // A stage that the kernel killed alone would pass for one that has finished.
    write_word(path() / "memory.oom.group", "1");
    mkdir(leaf_.c_str(), 0755);
  }
}

OwnCgroup::~OwnCgroup() { remove_cgroups(path()); }

void OwnCgroup::add(pid_t process) const {
  must(write_word(leaf_ / "cgroup.procs", std::to_string(process)) ? 0 : -1,
       "cannot enter the cgroup {}", path().native());
}

std::vector<pid_t> OwnCgroup::processes() const { return cgroup().processes(); }

void OwnCgroup::kill() {
  JobCgroup::kill();
  // This also reaches the processes of other PID namespaces.
  write_word(path() / "cgroup.kill", "1");
}

// It cannot be removed until its last process has finished exiting.
bool OwnCgroup::is_over() { return processes().empty() && remove_cgroups(path()); }

// Unlike memory.max, memory.high never kills a job that is quicker than its writes to swap.
void OwnCgroup::set_limit(uint64_t bytes) {
  write_word(path() / (cgroup().v1 ? "memory.limit_in_bytes" : "memory.high"),
             std::to_string(bytes));
}

BorrowedCgroup::BorrowedCgroup(MemoryCgroup cgroup, std::shared_ptr<Limits> limits, pid_t keeper,
                               uint64_t mark)
    : JobCgroup(std::move(cgroup)),
      limits_(std::move(limits)),
      keeper_(keeper),
      keeper_handle_(open_process(keeper)),
      mark_(mark) {
  must(keeper_handle_.get(), "cannot follow the job's keeper");
  limits_->try_emplace(this);
}

BorrowedCgroup::~BorrowedCgroup() {
  limits_->erase(this);
  if (limits_->empty()) Override(path(), "memory.high").restore();
}

std::vector<pid_t> BorrowedCgroup::processes() const {
  const bool has_keeper = !has_exited(keeper_handle_);
  std::vector<pid_t> all = has_keeper ? descendants_of(keeper_) : cgroup().processes();
  std::erase_if(all, [&](pid_t process) {
    if (!has_keeper && (mark_ == 0 || job_mark_of(process) != mark_)) return true;
    return stat_of(process).has_ended() || !lies_within(cgroup_of(process).path, path());
  });
  return all;
}

void BorrowedCgroup::kill() {
  killed_ = true;
  JobCgroup::kill();
}

// The keeper may be stopped.
bool BorrowedCgroup::is_over() {
  return (killed_ || has_exited(keeper_handle_)) && processes().empty();
}

std::optional<uint64_t> BorrowedCgroup::sum() const {
  uint64_t bytes = 0;
  for (const auto& [job, limit] : *limits_) {
    if (!limit) return {};
    bytes += *limit;
  }
  return std::min(bytes, cgroup().limit());
}

void BorrowedCgroup::set_limit(uint64_t bytes) {
  limits_->at(this) = bytes;
  if (const std::optional<uint64_t> all = sum())
    Override(path(), "memory.high").set(std::to_string(*all / kBlockBytes * kBlockBytes));
}

}  // namespace pagelend::swap
