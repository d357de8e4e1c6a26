#pragma once

#include "agent/process.h"

namespace pagelend::agent {

/// Tells the node which paged memory a child will find empty or missing. No event reports that
/// advice, and the program may have given it by a raw call, so it is read from /proc.
void tell_fork_advice(const Session& session);

}  // namespace pagelend::agent
