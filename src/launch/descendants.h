#pragma once

#include <string>

namespace pagelend {

/// Kills and reaps every descendant of this process, which is a subreaper, as far as it may. A
/// `reason` goes to the standard error of each, if that can be reached and has room.
void kill_descendants(const std::string& reason = {});

}  // namespace pagelend
