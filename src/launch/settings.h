#pragma once

// What a job's environment says, or else its Slurm partition, of how the job is to end.

#include <filesystem>
#include <string>

namespace pagelend {

/// Empty if it is not set.
std::string variable(const std::string& name);

/// Of the Slurm job that this process is in, as the plugin has said, or else Slurm's variables.
struct SlurmIdentity {
  /// Empty outside Slurm.
  std::string job;
  /// Empty for a batch script.
  std::string step;
  long restarts = 0;
};
SlurmIdentity slurm_identity();

/// The exit status of a job that pagelend has ended.
int ended_status();

/// Where the reports of Slurm's tasks go. Empty if nowhere.
std::filesystem::path reports_folder();

std::filesystem::path home_folder();

/// What follows a job that is a task of Slurm's. It does nothing for any other.
class SlurmEnding {
 public:
  /// Throws std::invalid_argument if a setting is wrong.
  SlurmEnding();

  void keep_report(const std::string& text) const;
  /// For a job that pagelend has ended. Slurm may end this process before it returns.
  void requeue() const;

 private:
  SlurmIdentity task_ = slurm_identity();
  int requeues_;
};

}  // namespace pagelend
