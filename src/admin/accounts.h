#pragma once

#include <deque>
#include <span>

#include "admin/job_facts.h"
#include "core/base/types.h"

namespace pagelend {

/// What all steps of one Slurm job have used on a node.
struct Account {
  uid_t uid = 0;
  std::string slurm_id;
  uint64_t peak_bytes = 0;
  uint64_t borrowed_bytes = 0;
  uint64_t lost_us = 0;
};

// NOLINTNEXTLINE(*-identifier-length)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Account, uid, slurm_id, peak_bytes, borrowed_bytes, lost_us)

/// The accounts of the Slurm jobs that have overflowed lately. Slurm's own are right for the rest.
class Accounts {
 public:
  void finished(const JobFacts& job, std::span<const JobFacts> others, Time now);
  /// The latest first.
  std::vector<Account> with(std::span<const JobFacts> running, Time now) const;

 private:
  std::deque<std::pair<Account, Time>> closed_;
};

}  // namespace pagelend
