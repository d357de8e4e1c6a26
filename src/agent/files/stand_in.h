#pragma once

#include "agent/control.h"

namespace pagelend::agent {

/// Carries out the request on the agent's thread, while hooks wait at their gate. `image` is
/// the memory to map, or negative for anonymous memory. It is closed.
void place_stand_in(job::StandIn& request, int image, int userfaultfd);

/// The heap leaves its images, and gets none until the node has searched the code that is there
/// now. Call it outside a session, once that code is mapped and before it can run.
void before_new_code(bool is_from_file);

/// The protection of anonymous memory that stands in for a read-only file.
int stand_in_protection();

}  // namespace pagelend::agent
