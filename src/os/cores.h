#pragma once

#include "core/base/types.h"

namespace pagelend {

/// How many cores the calling thread may run on.
size_t usable_cores();

/// How many the machine has.
size_t online_cores();

/// How long all of those have been idle, added up. It grows in steps of 10 ms, and is quick to
/// read.
Duration idle_time_of_machine();

/// How long the usable cores have been idle, added up. It grows in steps of 10 ms.
Duration idle_time_of_usable_cores();

/// How long this thread has been ready to run but had no core. Zero if the kernel does not count
/// it.
Duration time_waited_for_core();

}  // namespace pagelend
