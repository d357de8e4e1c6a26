#pragma once

namespace pagelend::pager {

/// A note of the report, which `pagelend run` also prints. The kernel waits for no page while it
/// dumps, and a debugger shows zeros even for a range that has been left out of the file.
inline constexpr const char* kIncompleteCore =
    "a core file of this job is incomplete: it has zeros for every page that was not in memory";

}  // namespace pagelend::pager
