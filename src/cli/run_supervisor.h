#pragma once

#include <map>

#include "cli/run_launch.h"
#include "core/base/types.h"
#include "pager/datagrams.h"

namespace pagelend {

/// Stays with a running job. It passes on signals, and holds the job's userfaultfds, so that if the
/// node goes, the job is killed before any of them closes.
class Supervisor {
 public:
  struct Ending {
    /// As from waitpid.
    int wait_status = 0;
    Duration wall{};
    /// The node's part of the report, in JSON. Empty if the node has died.
    std::string report;
    /// Why the job had to be ended, or empty.
    std::string failure;
  };

  /// Starts a job on the node. `cap_bytes` is zero for none. Throws RunFailure.
  Supervisor(std::filesystem::path run_dir, uint64_t cap_bytes);

  /// Returns once the command has exited. Afterwards no signal is blocked.
  Ending run(const Launch& launch);

 private:
  void on_node();
  void on_signal(int signals);
  void kill_descendants();

  std::filesystem::path run_dir_;
  Fd node_;
  job::Token token_;
  std::map<uint64_t, Fd> userfaultfds_;
  pid_t command_ = 0;
  bool exited_ = false;
  Ending ending_;
};

}  // namespace pagelend
