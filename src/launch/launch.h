#pragma once

#include <sys/resource.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <string>
#include <vector>

#include "abi/protocol.h"
#include "launch/swap.h"

namespace pagelend {

/// Why `pagelend run` gives up, with the exit status that a shell would use.
struct RunFailure : std::runtime_error {
  RunFailure(int exit_status, const std::string& message)
      : std::runtime_error(message), status(exit_status) {}
  int status;
};

/// A command that can be paged, and the state of this process that it is to inherit.
class Launch {
 public:
  /// Throws RunFailure if the command or the agent is not there, or the command cannot be paged.
  /// `prefers_swap` leaves out the agent even where it would work.
  /// `may_be_old` is Config::page_on_old_kernel.
  Launch(std::vector<std::string> command, const SwapFloor& swap, bool prefers_swap,
         bool may_be_old);

  bool has_agent() const { return !agent_.empty(); }

  /// Stops the timers that this process has inherited, such as an `alarm`. The command gets them.
  void take_timers();

  /// Runs the command in this process, with the signal mask and limits that the constructor saw.
  [[noreturn]] void become(const std::filesystem::path& run_dir, const job::Token& token) const;

 private:
  std::vector<std::string> command_;
  const SwapFloor& swap_;
  std::string program_;
  std::string agent_;
  bool needs_entering_ = false;
  pid_t run_ = getpid();
  sigset_t blocked_{};
  struct sigaction on_child_{};
  rlimit descriptors_{};
  /// By their numbers, from ITIMER_REAL on.
  std::array<itimerval, 3> timers_{};
};

/// What the job may keep resident under Slurm's allocation and its cgroup's limit. Zero if neither
/// is below the machine's memory.
uint64_t allocated_bytes();

/// A size to borrow, as kept::Terms has it: 0 only for the empty text.
uint64_t borrow_bytes_of(const std::string& size);

/// The allocation that this process shares with the step's other tasks, even without a cgroup.
struct SlurmStep {
  std::string name;
  /// Zero outside Slurm.
  uint64_t bytes = 0;
  /// What all steps of its job have on this node, and may keep on lenders. Zero if it is not known.
  uint64_t job_bytes = 0;
  uint64_t borrow_bytes = 0;
  bool is_licensed = false;
};
SlurmStep slurm_step();

}  // namespace pagelend
