#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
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
  /// It lifts the limit again, which takes root, unless another step is starting.
  ~LiftPause();

 private:
  struct Paused {
    std::filesystem::path cgroup;
    Fd lock;
    /// How far it was lifted.
    uint64_t extra = 0;

    bool begin();
    void end();
  };

  std::vector<Paused> paused_;
};

}  // namespace pagelend::slurm
