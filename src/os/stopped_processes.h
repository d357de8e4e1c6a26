#pragma once

#include <functional>
#include <set>

#include "os/processes.h"

namespace pagelend {

/// After a SIGSTOP to their process, they go on until the one that the kernel has picked gets a
/// core.
void stop_threads_of(pid_t process);

/// How every job is ended. A program takes the death of the stage before it for the end of its
/// input, so all are stopped before any dies. Nothing here waits for a process's locks.
class StoppedProcesses {
 public:
  /// One that is not admitted is spared, but not its descendants. A number can pass to a stranger
  /// at any time, so `admits` is asked before each signal.
  explicit StoppedProcesses(std::function<bool(pid_t)> admits) : admits_(std::move(admits)) {}
  /// Admits those that the user may signal.
  explicit StoppedProcesses(uid_t user);

  /// Stops what `list` gives and all its descendants, from the top, until no more turn up. A thread
  /// finishes its fork or exit first, so it waits for those that run, within `patience`.
  /// False if it has broken off, since there are more than `most`.
  bool stop(const std::function<std::vector<pid_t>()>& list, Duration patience = 1s,
            size_t most = SIZE_MAX);
  /// Parents come before their children.
  const std::vector<pid_t>& all() const { return stopped_; }
  void kill() const;

 private:
  bool add(std::vector<pid_t> processes, size_t most);
  bool signal(pid_t process, int number) const;

  std::function<bool(pid_t)> admits_;
  std::set<pid_t> seen_;
  std::vector<pid_t> stopped_;
};

}  // namespace pagelend
