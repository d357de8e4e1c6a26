#pragma once

// MADV_GUARD_INSTALL, of Linux 6.13, empties memory and causes no event, so an evicted page would
// keep its content. The agent's hook tells the node. Anybody else gets EINVAL from a seccomp
// filter, as from an older kernel. The filter also refuses io_uring rings that
// the agent does not make: see rings.h. Children inherit it.

#include "agent/system.h"

namespace pagelend::agent {

inline constexpr int kInstallGuard = 102;

/// The one way past the filter.
long install_guard(Range range);

/// Installs the filter if that takes nothing from the process. False if it is still needed.
bool try_to_refuse_raw_guards();

/// Call it before a page of the process is anywhere but in its memory. An ordinary user's process
/// then gets no_new_privs. False if it can have no filter. Ends the job if a ring was missed.
bool refuse_raw_guards();

/// Whether the filter may be why a program that this process starts gains no privileges.
bool has_paid_for_filter();

}  // namespace pagelend::agent
