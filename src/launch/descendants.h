#pragma once

#include <sys/types.h>

#include <string>

namespace pagelend {

/// Stops all that it may, but for this process, and then kills them. A `reason` goes to the
/// standard error of each, if that can be reached and has room. The `relay` is spared, so that it
/// can finish the work if this process is killed meanwhile.
void end_descendants_of(pid_t ancestor, const std::string& reason = {}, pid_t relay = 0);
/// The same for this process, which is a subreaper. It then kills the relay too, and reaps them
/// all.
void kill_descendants(const std::string& reason = {}, pid_t relay = 0);

}  // namespace pagelend
