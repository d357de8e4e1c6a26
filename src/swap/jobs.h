#pragma once

#include "admin/server.h"
#include "swap/fence.h"
#include "swap/job.h"
#include "swap/placement.h"

namespace pagelend::swap {

/// The jobs that may swap. It divides the node's memory among them, tells the daemon what they use,
/// and keeps everything else on the machine from swapping.
class Jobs {
 public:
  static constexpr size_t kMaxJobs = 1024;
  static constexpr size_t kMaxJobsOfUser = 256;

  /// Puts up the fence.
  Jobs(Timers& timers, NodeFacts node, const Device& device, Fence& fence);

  /// These two serve kEnterVerb and kReportVerb, and throw what the caller is to be told.
  void enter(const Json& request, const Caller& caller);
  Json report(const Json& request, const Caller& caller);

  size_t running() const;
  /// Also refuses new ones.
  void end_all(const std::string& reason);
  /// The same, but later jobs may come.
  void end_running(const std::string& reason);
  /// Whether nobody is likely to ask for a report any more.
  bool are_reported() const { return jobs_.empty(); }

 private:
  using Name = std::pair<uid_t, std::string>;
  struct Entry {
    Job job;
    bool reported = false;
    bool logged = false;
  };

  /// Null unless the process is in a job's own cgroup.
  const Job* job_of(pid_t process) const;
  void balance();
  void share_out(const std::vector<Job*>& running) const;
  void charge_node(uint64_t bytes, size_t jobs);
  void list_jobs();
  void patrol();

  Timers& timers_;
  NodeFacts node_;
  const Device& device_;
  Fence& fence_;
  std::map<Name, Entry> jobs_;
  Placement placement_;
  /// What the node's other jobs may keep, as the daemon last said.
  uint64_t others_bytes_ = 0;
  std::string closed_for_;
  Timer balance_;
  Timer patrol_;
};

}  // namespace pagelend::swap
