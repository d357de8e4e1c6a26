#pragma once

#include "admin/server.h"
#include "store/file_disk.h"

namespace pagelend {

/// Adds two admin verbs for tests. Call it only on a node of a local cluster.
///
/// `disk_faults` replaces the present faults by the members of DiskFaults that the request sets to
/// true. `power_loss` forgets unsynced writes, as FileDisk::lose_power does with the request's
/// `seed`, and kills the daemon without an answer.
void add_disk_fault_verbs(AdminServer& admin, FileDisk& disk);

}  // namespace pagelend
