#pragma once

// Once a job's keeper has gone, its processes are known by a number that they have inherited. It is
// their soft RLIMIT_LOCKS, which Linux ignores. Unlike an environment, that outlasts a new title or
// `env -i`, and reading it waits for no page.

#include <sys/types.h>

#include <cstdint>

namespace pagelend {

/// Anybody can read a mark, so it shows only a small part of `secret`.
uint64_t job_mark_for(uint64_t secret);
/// Gives the mark that this process had. It does nothing under a lower hard limit.
uint64_t set_job_mark(uint64_t mark);
/// Zero if it has none.
uint64_t job_mark_of(pid_t process);

}  // namespace pagelend
