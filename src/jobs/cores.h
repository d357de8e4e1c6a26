#pragma once

// The node's part in src/agent/hooks/core_limit.h.

#include "heap/link/agent_link.h"

namespace pagelend::pager {

/// Tells a new agent where the machine sends cores.
void prepare_core_limit(AgentLink& agent);
/// If the process has died, this notes what has become of its core.
void note_core_of(AgentLink& agent, const Userfault& userfault, JobStatus& status);

}  // namespace pagelend::pager
