#pragma once

// A raw call could map the program's own memory where a runner stores. So runners' addresses are
// registered with a userfaultfd that reports unmaps, and that nobody reads. Such a call then never
// returns, and the job is ended before the program can use that memory. The agent's thread only.

#include "agent/base/system.h"

namespace pagelend::agent {

/// Takes a new userfaultfd.
void set_up_tripwire(int userfaultfd);
/// No runner may start if this fails.
bool lay_tripwire(Range range);
/// Call it before unmapping the range. It does the next one's work too.
void lift_tripwire(Range range);
void end_job_if_tripped();

}  // namespace pagelend::agent
