#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "os/fd.h"

namespace pagelend::slurm {

/// While it lasts, a job's cgroup of v1 has Slurm's own limit. Slurm writes that anew for each
/// step, and fails the step if the kernel cannot at once free what is above it.
class LiftPause {
 public:
  /// Waits until the job has made room, or gives up after two minutes.
  LiftPause(uid_t user, uint32_t job);
  LiftPause(const LiftPause&) = delete;
  LiftPause& operator=(const LiftPause&) = delete;
  ~LiftPause();

 private:
  std::vector<Fd> locks_;
};

}  // namespace pagelend::slurm
