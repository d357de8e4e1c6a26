#pragma once

// Two kinds of open do not wait for a lease: `O_RDONLY | O_TRUNC` empties the file at once, and one
// for writing with `O_NONBLOCK` fails. This process hears of each open of a leased file before it
// takes effect. For those two it opens the file for writing itself, and so waits in their place.

namespace pagelend::pager {

inline constexpr const char* kOpenGateCommand = "open-gate";
/// The process is ready once it has this descriptor, its fanotify group.
inline constexpr int kOpenGateGroup = 16;

/// It lasts until its standard input closes. No open is refused. Only one that empties the file
/// can wait for more than a few seconds, even if the process is stopped.
[[noreturn]] void run_open_gate();

}  // namespace pagelend::pager
