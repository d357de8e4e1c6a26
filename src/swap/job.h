#pragma once

#include <set>

#include "admin/job_facts.h"
#include "os/cpu_meter.h"
#include "swap/device.h"
#include "swap/job_cgroup.h"

namespace pagelend::swap {

/// One job, as the swap service knows it. It stays after its last process, for its report.
class Job {
 public:
  struct Terms {
    uid_t user = 0;
    /// The command's nearest ancestors, which accompany it. The last adopts the job's orphans.
    std::vector<pid_t> companions;
    uint64_t cap_bytes = 0;
    uint64_t step_bytes = 0;
    std::string description;
  };

  Job(Terms terms, std::unique_ptr<JobCgroup> cgroup, const ServerCounters& device);

  /// Null once the job is over.
  const JobCgroup* cgroup() const { return cgroup_.get(); }
  Time last_seen() const { return last_seen_; }
  /// Its memory when it was last looked at.
  uint64_t used() const { return needed_; }
  uint64_t share() const { return share_; }

  /// Measures the job, and notices if it is over or stuck.
  void look(Time now, const Device& device);
  void hold_to(uint64_t share);
  /// The limits that it shares with other jobs, by a name for each.
  const std::map<std::string, uint64_t>& allocations() const { return allocations_; }
  void read_allocations();
  /// Notes those of the companions' descendants that have left the job's cgroup.
  void look_for_escapes();
  void end(const std::string& reason);

  /// Its figures of reads are those of the whole device while the job ran.
  Json report(const ServerCounters& device) const;
  /// The device does not know whose pages it serves, so the job's part of its waits and reads is
  /// estimated from the job's major faults. For the same reason `lent_bytes` is all that it has
  /// swapped out.
  JobFacts facts(const ServerCounters& device);
  const std::string& failure() const { return failure_; }

 private:
  Terms terms_;
  std::unique_ptr<JobCgroup> cgroup_;
  Fd keeper_;
  std::map<std::string, uint64_t> allocations_;
  ServerCounters device_at_start_;
  JobFacts facts_;
  CpuMeter cpu_;
  uint64_t major_faults_ = 0;
  Time started_ = Time::clock::now();
  Time last_seen_{};
  /// When it last fitted its limit, or swapped something while the device had room.
  Time last_progress_{};
  uint64_t charged_ = 0;
  uint64_t needed_ = 0;
  uint64_t swapped_ = 0;
  uint64_t share_ = 0;
  uint64_t limit_ = UINT64_MAX;
  uint64_t peak_limit_ = 0;
  uint64_t peak_needed_ = 0;
  uint64_t peak_swapped_ = 0;
  uint64_t peak_touched_ = 0;
  std::set<std::string> escaped_;
  std::string failure_;
};

}  // namespace pagelend::swap
