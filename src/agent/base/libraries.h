#pragma once

// The dynamic loader maps and unmaps by its own system calls, which pass no hook.

namespace pagelend::agent {

/// Pages the large static arrays of the program and its libraries, and of those that come later.
/// Call it at the start, while the process has one thread.
void follow_loader();

/// Whether the agent hears of it before and after the loader changes anything.
bool hears_loader();

}  // namespace pagelend::agent
