#pragma once

#include <sys/types.h>

#include <vector>

#include "ahead/scout/job_memory.h"

namespace pagelend::ahead {

/// The id, as we see it, of the process's thread that knows itself as `own_id`. The two differ in
/// a container. Throws if there is no such thread.
pid_t find_thread(pid_t process, pid_t own_id);

/// Opens a file under /proc/PROCESS/task/THREAD, so the thread belongs to the process, or throws.
Fd open_thread_file(pid_t process, pid_t thread, std::string_view name);

/// Where the text of a /proc maps file shows the first byte of a file that also has code mapped.
std::vector<uint64_t> objects_in(const Fd& maps);

/// Its mappings of files in which a read fills no hole: all but the program's shared memory.
std::vector<JobMemory::Span> files_without_holes(const Fd& maps);

/// Whether the text of a /proc maps file shows a device, where even a read can have an effect.
bool maps_a_device(const Fd& maps);

}  // namespace pagelend::ahead
