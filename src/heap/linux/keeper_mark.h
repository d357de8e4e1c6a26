#pragma once

// A node knows only those processes of a job that have an agent, but all descend from its keeper.
// The keeper is noted as the owner of the socket of the job's ParkedFiles. So each daemon and
// holder finds it, in its own PID namespace, and finds none once it has gone.

#include <sys/types.h>

#include <cstdint>
#include "abi/names.h"

namespace pagelend::pager {

void mark_keeper(int parked_files, pid_t keeper);
/// Zero if there is none.
pid_t marked_keeper(int parked_files);

/// Call it once the keeper has been told, and before anything that would kill one of the job's
/// processes. Afterwards none of the keeper's descendants runs again, as far as they are the
/// user's. If there are more than `most`, it kills none and gives false.
bool halt_job(int parked_files, uid_t user, size_t most = SIZE_MAX);

}  // namespace pagelend::pager
