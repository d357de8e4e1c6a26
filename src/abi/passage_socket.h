#pragma once

namespace pagelend::job {

/// The socket in `run_dir` that a job's containers inherit. It serves only the agents of living
/// jobs, so a sandbox can start no job there, and can neither preload nor unpin.
inline constexpr const char* kPassageSocketName = "agents.sock";

}  // namespace pagelend::job
