#pragma once

// A process without an agent is known only by its job's token, in its environment. These wait for
// one that is in the middle of an exec.

#include <sys/types.h>

#include "agent/protocol.h"

namespace pagelend::pager {

/// Kills the user's processes that have the token, and their descendants.
void kill_all_marked(const job::Token& token, uid_t user);

}  // namespace pagelend::pager
