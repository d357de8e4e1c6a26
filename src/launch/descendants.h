#pragma once

#include <sys/types.h>

#include <string>

namespace pagelend {

/// Stops all that it may, but for this process, and then kills them. A `reason` goes to the
/// standard error of each, if that can be reached and has room.
void end_descendants_of(pid_t ancestor, const std::string& reason = {});
/// The same for this process, which is a subreaper. It also reaps them.
void kill_descendants(const std::string& reason = {});

}  // namespace pagelend
