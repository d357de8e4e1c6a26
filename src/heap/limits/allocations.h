#pragma once

#include <sys/socket.h>

#include <map>
#include <memory>
#include <set>

#include "core/kept/format.h"
#include "core/owner/allowance.h"
#include "heap/limits/allocation.h"
#include "heap/limits/brake.h"
#include "heap/limits/kernel_tables.h"
#include "heap/limits/lift.h"
#include "os/machine_memory.h"

namespace pagelend::pager {

/// Finds the allocations that a new job shares with others, and keeps their caps up to date with
/// what else runs in them.
class Allocations {
 public:
  /// `root` holds proc and sys.
  Allocations(Timers& timers, size_t node_pages, std::filesystem::path root = "/");
  Allocations(const Allocations&) = delete;
  Allocations& operator=(const Allocations&) = delete;
  ~Allocations();

  /// Notes the cgroups that it changes there, and soon puts back what earlier daemons have left.
  void keep_notes_in(const std::filesystem::path& run_dir);

  /// Where a job has started.
  struct Origin {
    uid_t user = 0;
    pid_t process = 0;
    /// Outermost first.
    std::vector<MemoryCgroup> cgroups;
    /// The job is being taken over, and has memory there that is not charged until the loop runs.
    bool is_inherited = false;
  };
  Origin origin_of(const ucred& process) const;

  /// Gives one for each cgroup above the job, outermost first, since any may yet get a limit.
  /// `step` is the Slurm step that it says it is in, if `step_bytes` is not zero. All steps of that
  /// Slurm job share `job_bytes`, unless that is zero. The caller joins them all at once.
  std::vector<std::shared_ptr<Allocation>> around(const Origin& origin, const std::string& step,
                                                  uint64_t step_bytes, uint64_t job_bytes = 0);
  /// What a new job may keep on lenders. The first of a Slurm job's sets the limit that they share.
  Allowance allowance_for(uid_t user, const std::string& step, const kept::Terms& terms);

  /// For a job that asks for no amount.
  size_t default_borrow_pages = Allowance::kUnlimited;
  /// For all of one user's jobs together, whatever they ask for.
  size_t max_borrow_pages = Allowance::kUnlimited;
  /// As Config::lift_cgroups.
  std::vector<std::string> lift_cgroups;
  /// Ends the jobs of a lifted cgroup that stays over its owner's limit.
  std::function<void(const Allocation&)> end_members;
  /// Whether one of its jobs has pages that a full disk keeps from leaving.
  std::function<bool(const Allocation&)> member_awaits_disk = [](auto&) { return false; };

 private:
  struct Watched {
    std::weak_ptr<Allocation> allocation;
    MemoryCgroup cgroup;
    /// What the cgroup holds besides its jobs' charges. It follows a fall slowly.
    uint64_t others_bytes = 0;
    /// At the last look.
    uint64_t limit = UINT64_MAX;
    KernelTables tables;
    std::optional<Brake> brake;
    bool may_lift = false;
    std::optional<Lift> lift;
  };
  /// Or all steps of a Slurm job.
  struct Step {
    std::weak_ptr<Allocation> allocation;
    uint64_t bytes = 0;
    /// Each job's `pagelend run`.
    std::set<pid_t> runners;
    uint64_t others_bytes = 0;
  };

  std::shared_ptr<Allocation> join_step(const Origin& origin, const std::string& name,
                                        uint64_t bytes);
  void allow_lifts(const Origin& origin);
  bool can_change(const MemoryCgroup& cgroup) const;
  void restore_unused();
  void update(Watched& watched);
  void update_all();
  void update_steps();

  Timers& timers_;
  size_t node_pages_;
  std::filesystem::path root_;
  uint64_t installed_ = MachineMemory(root_).installed();
  Workers writer_{timers_, 1};
  ChangedCgroups changed_;
  /// Some cgroup may have our settings and no Brake or Lift, and the writer is seeing to that.
  std::atomic<bool> must_restore_ = false;
  std::atomic<bool> is_restoring_ = false;
  std::map<std::filesystem::path, Watched> cgroups_;
  std::map<std::pair<uid_t, std::string>, Step> steps_;
  /// By user and Slurm job. The one without a job is for all of that user's.
  std::map<std::pair<uid_t, std::string>, std::weak_ptr<Allowance>> allowances_;
  Timer update_;
  Timer update_steps_;
};

/// What may be resident in an allocation of this size, which also has to hold code, stacks and
/// `others_bytes` of programs that are no jobs.
uint64_t usable_bytes(uint64_t limit_bytes, uint64_t others_bytes = 0);

}  // namespace pagelend::pager
