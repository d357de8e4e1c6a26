#pragma once

#include <string>
#include <vector>

#include "os/fd.h"

namespace pagelend {

/// Starts this program anew with these arguments, in a session of its own and in the root folder.
/// It gets no other descriptor, so a caller who reads our output to its end is not kept waiting.
/// If it cannot be run, it says so to `output` and exits.
pid_t start_detached(std::vector<std::string> arguments, char* const* environment, const Fd& input,
                     const Fd& output);

}  // namespace pagelend
