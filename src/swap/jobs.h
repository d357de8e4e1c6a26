#pragma once

#include "admin/server.h"
#include "swap/fence.h"
#include "swap/job.h"

namespace pagelend::swap {

/// The jobs that may swap. It divides the node's memory among them, tells the daemon what they use,
/// and keeps everything else on the machine from swapping.
class Jobs {
 public:
  static constexpr size_t kMaxJobs = 1024;
  static constexpr size_t kMaxJobsOfUser = 256;

  /// Puts up the fence.
  Jobs(Timers& timers, NodeFacts node, const ServerCounters& device, const Fence& fence);

  /// These two serve kEnterVerb and kReportVerb, and throw what the caller is to be told.
  void enter(const Json& request, const Caller& caller);
  Json report(const Json& request, const Caller& caller);

  size_t running() const;
  /// Also refuses new ones.
  void end_all(const std::string& reason);
  /// Whether nobody is likely to ask for a report any more.
  bool are_reported() const { return jobs_.empty(); }

 private:
  using Name = std::pair<uid_t, std::string>;
  struct Entry {
    Job job;
    bool reported = false;
    bool logged = false;
  };

  /// Null if the process is in no job.
  const Job* job_of(pid_t process) const;
  std::unique_ptr<JobCgroup> make_cgroup(MemoryCgroup starters);
  void balance();
  void charge_node(uint64_t bytes) const;
  void list_jobs();
  void patrol();

  Timers& timers_;
  NodeFacts node_;
  const ServerCounters& device_;
  const Fence& fence_;
  std::map<Name, Entry> jobs_;
  std::map<std::filesystem::path, std::weak_ptr<Nest>> nests_;
  uint64_t started_ = 0;
  std::string closed_for_;
  Timer balance_;
  Timer patrol_;
};

}  // namespace pagelend::swap
