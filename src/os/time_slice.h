#pragma once

namespace pagelend {

/// Lets the calling thread, when it wakes, take a core from a thread that computes, without getting
/// a larger share. Threads and processes that it starts are as usual. Linux before 6.12 ignores it.
/// The thread also gets the priority of its process's first.
void ask_for_short_time_slices();

/// The same for a thread that others wait for. It also gets nine times the share of one of those,
/// if the daemon has the right to that.
void ask_for_precedence();

}  // namespace pagelend
