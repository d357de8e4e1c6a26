#pragma once

#include <sys/types.h>

#include <string_view>

namespace pagelend::mount {

/// Programs take an error for the end of a file. So call this before that thread is given one. If
/// the thread belongs to a job, it has the job ended, and waits until the thread has been killed.
void end_job_of(pid_t thread, std::string_view reason);

/// Whether a fatal signal waits for it.
bool is_killed(pid_t thread);

}  // namespace pagelend::mount
