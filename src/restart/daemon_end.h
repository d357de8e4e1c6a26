#pragma once

// How a holder learns that its daemon has gone. A process lasts as long as any of its threads, and
// a user's file server can keep one waiting for ever. `handle` is the daemon's pidfd.

#include <sys/types.h>

#include "core/base/types.h"

namespace pagelend::holder {

bool has_exited(int handle, Duration patience = {});

/// The caller is a child of the daemon's main thread, and blocks SIGUSR1. No record changes after
/// this.
void await_main_threads_end(pid_t daemon, int handle);

/// Waits until no thread is left that could still write to the store or to a job. False if one is
/// there at the deadline.
bool await_last_write(pid_t daemon, int handle, Time deadline);

}  // namespace pagelend::holder
