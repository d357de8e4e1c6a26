#pragma once

// This process hears of each open of a marked file before it takes effect.

namespace pagelend::pager {

inline constexpr const char* kOpenGateCommand = "open-gate";
/// The process is ready once it has copied its standard output here. That is a socket, on which it
/// may get one fanotify group.
inline constexpr int kOpenGateLink = 15;
/// Where it puts that group.
inline constexpr int kOpenGateGroup = 16;

/// It lasts until its standard input closes. No open is refused, and none
/// waits for more than a few seconds, even if the process is stopped.
[[noreturn]] void run_open_gate();

}  // namespace pagelend::pager
