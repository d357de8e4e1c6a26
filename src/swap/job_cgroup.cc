#include "swap/job_cgroup.h"

#include <sys/stat.h>

#include <csignal>

#include "os/fd.h"
#include "swap/cgroup_files.h"

namespace pagelend::swap {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOthers = "pagelend-others";
/// Processes fork while they are being moved.
constexpr int kMaxMoves = 20;

void move_all(const fs::path& from, const fs::path& to) {
  for (const pid_t pid : processes_in(from)) write_word(to / "cgroup.procs", std::to_string(pid));
}

uint64_t read_bytes(const fs::path& file) {
  return std::strtoull(read_word(file).c_str(), nullptr, 10);
}

void add_processes(const fs::path& cgroup, std::vector<pid_t>& all) {
  std::ranges::copy(processes_in(cgroup), std::back_inserter(all));
  for (const fs::path& child : folders_in(cgroup)) add_processes(child, all);
}

bool remove_cgroups(const fs::path& cgroup) {
  for (const fs::path& child : folders_in(cgroup)) remove_cgroups(child);
  return rmdir(cgroup.c_str()) == 0 || errno == ENOENT;
}

}  // namespace

fs::path Nest::path_for(const fs::path& cgroup) {
  return cgroup.filename() == kOthers ? cgroup.parent_path() : cgroup;
}

bool Nest::prepare() const {
  if (cgroup_.v1) return true;
  for (int moves = 0; moves < kMaxMoves; ++moves) {
    if (write_word(cgroup_.path / "cgroup.subtree_control", "+memory")) return true;
    if (errno != EBUSY) return false;
    mkdir((cgroup_.path / kOthers).c_str(), 0755);
    move_all(cgroup_.path, cgroup_.path / kOthers);
  }
  errno = EBUSY;
  return false;
}

Nest::~Nest() {
  const fs::path others = cgroup_.path / kOthers;
  if (access(others.c_str(), F_OK) != 0) return;
  if (!write_word(cgroup_.path / "cgroup.subtree_control", "-memory")) return;
  for (int moves = 0; moves < kMaxMoves && rmdir(others.c_str()) != 0; ++moves) {
    move_all(others, cgroup_.path);
  }
}

JobCgroup::JobCgroup(std::shared_ptr<Nest> nest, const std::string& name)
    : nest_(std::move(nest)), cgroup_(nest_->cgroup()) {
  must(nest_->prepare() ? 0 : -1, "cannot limit memory below the cgroup {}", path().native());
  cgroup_.path /= name;
  must(mkdir(path().c_str(), 0755), "cannot create the cgroup {}", path().native());
  // It has inherited the fence's zero. Swapping costs no more here than reading a file again.
  if (cgroup_.v1) write_word(path() / "memory.swappiness", "100");
}

JobCgroup::~JobCgroup() { remove(); }

bool JobCgroup::remove() const { return remove_cgroups(path()); }

void JobCgroup::add(pid_t process) const {
  must(write_word(path() / "cgroup.procs", std::to_string(process)) ? 0 : -1,
       "cannot enter the cgroup {}", path().native());
}

std::vector<pid_t> JobCgroup::processes() const {
  std::vector<pid_t> all;
  add_processes(path(), all);
  return all;
}

void JobCgroup::kill() const {
  if (write_word(path() / "cgroup.kill", "1")) return;
  // A process in another PID namespace is listed as 0.
  for (const pid_t pid : processes()) {
    if (pid > 0) ::kill(pid, SIGKILL);
  }
}

// Unlike memory.max, memory.high never kills a job that is quicker than its writes to swap.
void JobCgroup::set_limit(uint64_t bytes) const {
  write_word(path() / (cgroup_.v1 ? "memory.limit_in_bytes" : "memory.high"),
             std::to_string(bytes));
}

uint64_t JobCgroup::charged() const {
  return read_bytes(path() / (cgroup_.v1 ? "memory.usage_in_bytes" : "memory.current"));
}

uint64_t JobCgroup::swapped() const {
  return cgroup_.v1 ? read_entry(path() / "memory.stat", "total_swap")
                    : read_bytes(path() / "memory.swap.current");
}

uint64_t JobCgroup::major_faults() const {
  return read_entry(path() / "memory.stat", "pgmajfault");
}

uint64_t JobCgroup::killed_for_memory() const {
  return read_entry(path() / (cgroup_.v1 ? "memory.oom_control" : "memory.events"), "oom_kill");
}

}  // namespace pagelend::swap
