#pragma once

// A process without an agent is known only by its job's mark, or by the token in its environment.

#include <sys/types.h>

#include "abi/protocol.h"

namespace pagelend::pager {

uint64_t mark_for(const job::Token& token);
/// Kills the user's processes that have either, and their descendants.
void kill_all_marked(const job::Token& token, uid_t user);

}  // namespace pagelend::pager
