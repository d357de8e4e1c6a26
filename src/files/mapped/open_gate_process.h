#pragma once

// A lease alone does not do. `O_RDONLY | O_TRUNC` empties the file at once, and a writer's open
// fails if it has `O_NONBLOCK`, or if a signal comes. This process hears of each open of a leased
// file before it takes effect. It opens the file for writing itself, and so waits in their place.

namespace pagelend::pager {

inline constexpr const char* kOpenGateCommand = "open-gate";
/// The process is ready once it has copied its standard output here. That is a socket, on which it
/// may get one fanotify group.
inline constexpr int kOpenGateLink = 15;
/// Where it puts that group.
inline constexpr int kOpenGateGroup = 16;

/// It lasts until its standard input closes. No open is refused. Only a writer's
/// can wait for more than a few seconds, even if the process is stopped.
[[noreturn]] void run_open_gate();

}  // namespace pagelend::pager
