#pragma once

namespace pagelend::agent {

/// For a read that has just failed, and set errno. A mount ends a job whose read it fails, but one
/// whose processes have both gone cannot. It cannot be told from another dead FUSE server then.
void end_job_if_mount_is_dead(int fd);

}  // namespace pagelend::agent
