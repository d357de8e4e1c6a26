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

/// Call it before the program starts, since nothing shows every ring that it could make without
/// the filter. An ordinary user's process then gets no_new_privs, so a launcher goes without.
/// False if the filter is still needed.
bool try_to_refuse_raw_guards();

/// Call it before a page of the process is anywhere but in its memory. False if it can have no
/// filter.
bool refuse_raw_guards();

/// Whether the filter may be why a program that this process starts gains no privileges.
bool has_paid_for_filter();

}  // namespace pagelend::agent
