#pragma once

#include "admin/server.h"
#include "swap/job_cgroup.h"

namespace pagelend::swap {

/// Finds each new job a cgroup that takes it out of no limit. Under cgroup v2 it never empties or
/// divides the one in which the job was started: its manager would lose sight of the processes,
/// could start no more there, and would take the children's controllers away.
class Placement {
 public:
  /// `companions` are the caller's nearest ancestors. Throws what the caller is to be told.
  std::unique_ptr<JobCgroup> place(const Caller& caller, const std::vector<pid_t>& companions);

 private:
  std::unique_ptr<JobCgroup> borrow(const MemoryCgroup& cgroup, const Caller& caller, pid_t keeper);

  std::map<std::filesystem::path, std::weak_ptr<BorrowedCgroup::Limits>> borrowed_;
  uint64_t made_ = 0;
};

}  // namespace pagelend::swap
