#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>

namespace pagelend::swap {

// Verbs of the daemon's admin socket, for the swap service.
inline constexpr const char* kFactsVerb = "swap_facts";
inline constexpr const char* kChargeVerb = "swap_charge";
inline constexpr const char* kJobsVerb = "swap_jobs";

/// The swap service has an admin socket of its own in this folder, with the verbs below.
inline std::filesystem::path service_dir(const std::filesystem::path& run_dir) {
  return run_dir / "swap";
}
/// Makes the caller the command of a new job. It takes `name`, `description`, `cap_bytes`, and the
/// `step_bytes` that the job shares with the other tasks of its Slurm step.
inline constexpr const char* kEnterVerb = "enter";
/// Gives the report of the caller's job `name`.
inline constexpr const char* kReportVerb = "report";
inline constexpr const char* kStatusVerb = "status";
inline constexpr const char* kOffVerb = "off";

/// The command's parent and grandparent: the relay and the keeper.
inline constexpr size_t kCompanions = 2;

/// The name of a cgroup that is made for a job starts with this.
inline constexpr const char* kJobCgroupPrefix = "pagelend-job-";

/// The part of a node that cgroups do not get. Half of it is for pages on their way to the disk,
/// and half for the daemon's.
inline uint64_t transit_bytes(uint64_t memory_bytes) {
  return std::clamp(memory_bytes / 16, uint64_t{1} << 20U, uint64_t{64} << 20U);
}

}  // namespace pagelend::swap
