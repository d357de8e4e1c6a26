#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

// A child starts with a copy of its parent's descriptors, and closing that of a job's file waits
// for the file's server. So scouts are children of a thread that has a nearly empty table of its
// own.
namespace pagelend::ahead {

/// Call it once, before the process has any file of a job's. Throws std::system_error.
void start_launcher();

/// Runs `command` with these as its first descriptors. Throws std::system_error, also if there is
/// no launcher.
pid_t launch(std::vector<std::string> command, const std::vector<int>& descriptors);

/// Kills a process that `launch` has started, and reaps it later.
void end_launched(pid_t process);

}  // namespace pagelend::ahead
