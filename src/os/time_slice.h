#pragma once

namespace pagelend {

/// Lets the calling thread, when it wakes, take a core from a thread that computes, without getting
/// a larger share. Threads and processes that it starts are as usual. Linux before 6.12 ignores it.
/// The thread also gets the priority of its process's first.
void ask_for_short_time_slices();

}  // namespace pagelend
