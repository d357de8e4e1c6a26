#pragma once

#include <sys/types.h>

#include "admin/bound.h"
#include "admin/protocol.h"

namespace pagelend {

/// Gives the JobFacts of the job that the caller, a `pagelend run`, has started, or null.
inline constexpr const char* kOwnJobVerb = "own_job";

/// What is told of a running job, whichever way it is paged. See docs/reference/status.md.
struct JobFacts {
  static constexpr size_t kMaxCommandBytes = 160;

  /// Of its `pagelend run`.
  pid_t pid = 0;
  uid_t uid = 0;
  std::string command;
  std::string slurm_id;
  std::string way;
  uint64_t wall_us = 0;
  uint64_t cpu_us = 0;
  uint64_t wait_us = 0;
  uint64_t resident_bytes = 0;
  uint64_t touched_bytes = 0;
  uint64_t lent_bytes = 0;
  uint64_t remote_faults = 0;
  uint64_t disk_faults = 0;
  /// Those disk faults that lenders could not have served, since no node had read the page.
  uint64_t first_reads = 0;
  /// Whether it has read a large file from disk that a seal would let nodes share.
  bool wants_seal = false;
  /// The time that it would have saved so far if it had fitted, as its report's `lost_s`.
  uint64_t lost_us = 0;
  /// In the last few seconds.
  Bound bound_by = Bound::nothing;
  /// These are the highest of touched_bytes and lent_bytes. The second and all that follows is not
  /// in its JSON.
  uint64_t peak_bytes = 0;
  uint64_t borrowed_bytes = 0;
  /// The same, for all steps of its Slurm job.
  uint64_t slurm_peak_bytes = 0;
  uint64_t slurm_borrowed_bytes = 0;
  bool has_overflowed = false;
  /// Whether it has waited in Slurm's queue for its memory.
  bool is_licensed = false;
  /// As in its report.
  std::vector<std::string> advice;

  /// Takes what `pagelend run` has said of its job: the Slurm id, a newline and the command.
  void describe(std::string_view text);
  std::string slurm_job() const { return slurm_id.substr(0, slurm_id.find('.')); }
  /// The part of its time that it has lost.
  double waiting_share() const;
  /// Its JSON, with the start of the advice if it has any.
  Json with_advice() const;
  /// Writes the job's line in the log. `ending` says why it was ended, if it was.
  void log_as_finished(std::string_view ending) const;
};

// NOLINTNEXTLINE(*-identifier-length)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(JobFacts, pid, uid, command, slurm_id, way, wall_us,
                                                cpu_us, wait_us, resident_bytes, touched_bytes,
                                                lent_bytes, remote_faults, disk_faults, first_reads,
                                                wants_seal, lost_us, bound_by, peak_bytes)

/// What other users see of a command: its program's name, without the folder.
std::string public_part_of(std::string_view command);

/// Users' text, made safe for a terminal.
std::string printable(std::string text);

}  // namespace pagelend
