#pragma once

#include <sys/wait.h>

#include "core/base/types.h"
#include "heap/linux/datagrams.h"
#include "launch/census.h"
#include "launch/launch.h"
#include "launch/relay.h"
#include "launch/settings.h"

namespace pagelend {

/// Stands for the command: it starts the job's Keeper, passes on signals and learns how the command
/// ended. If the keeper is killed, it kills the job.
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
    /// What the Census has found.
    std::set<std::string> notes;

    /// How `pagelend run` is to end, as from waitpid.
    int final_status() const {
      return failure.empty() ? wait_status : W_EXITCODE(ended_status(), 0);
    }
  };

  /// How long a new job waits. It always waits while a holder expects the next daemon.
  struct Patience {
    Duration for_absent_node{};
    Duration for_silent_daemon{};
  };

  /// Starts a job on the node. `cap_bytes` is zero for none. Throws RunFailure.
  /// A job without the agent needs nothing of the daemon. `description` is the text of Kind::start.
  Supervisor(std::filesystem::path run_dir, uint64_t cap_bytes, bool has_agent,
             const std::string& description, const Patience& patience);

  /// Returns once the command has exited. Afterwards no signal is blocked.
  Ending run(const Launch& launch);

 private:
  void follow_keeper(int signals, Census& census);
  void on_keeper(const pager::Parcel& parcel);
  void start_command(int signals);
  /// False if none is pending.
  bool on_signal(int signals);

  std::filesystem::path run_dir_;
  Fd node_;
  Fd parked_files_;
  job::Token token_;
  Fd to_keeper_;
  Relay relay_;
  pid_t keeper_ = 0;
  Time started_;
  bool done_ = false;
  Ending ending_;
};

}  // namespace pagelend
