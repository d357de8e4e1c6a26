#pragma once

// How a process outside a job has that job ended. It needs no daemon, so it also reaches a job that
// is paged by kernel swap, or whose daemon is away. Each keeper has a file in memory. Root writes
// the reason there, and wakes the keeper with SIGCHLD.

namespace pagelend {

inline constexpr const char* kKeeperName = "page-keeper";
/// Of that file, for `memfd_create`.
inline constexpr const char* kNoticeName = "pagelend-notice";

}  // namespace pagelend
