#pragma once

// MADV_GUARD_INSTALL, of Linux 6.13, empties memory and causes no event, so an evicted page would
// keep its content. The agent's hook tells the node. Anybody else gets EINVAL from a seccomp
// filter, as from an older kernel. The filter also refuses the ways to an io_uring ring that the
// agent does not see: rings.h says why. Children inherit it.

#include "agent/system.h"

namespace pagelend::agent {

inline constexpr int kInstallGuard = 102;

/// These are MADV_GUARD_INSTALL and pidfd_getfd, in the form that the filter lets pass.
long install_guard(Range range);
long take_descriptor(long pidfd, int fd, unsigned flags = 0);

/// False if the process's filter refuses IORING_ENTER_REGISTERED_RING, or will once it has one.
bool may_enter_rings_by_index();

/// Installs the filter if that takes nothing from the process. False if it is still needed.
bool try_to_refuse_raw_guards();

/// Call it before a page of the process is anywhere but in its memory. An ordinary user's process
/// then gets no_new_privs. False if it can have no filter. Ends the job if a ring was missed.
bool refuse_raw_guards();

/// Whether the filter may be why a program that this process starts gains no privileges.
bool has_paid_for_filter();

}  // namespace pagelend::agent
