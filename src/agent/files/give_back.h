#pragma once

#include <span>

#include "abi/control.h"
#include "agent/attaching/link.h"

namespace pagelend::agent {

/// Puts mappings of `file`, a checked copy, in the place of paged ones, and closes it. It runs on
/// the agent's thread, while hooks wait at their barrier.
void give_back(std::span<job::Order> orders, int file, int userfaultfd, const Link& link);

}  // namespace pagelend::agent
