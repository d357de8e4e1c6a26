#pragma once

// The kernel keeps a user, groups and capabilities for each thread, and libc changes them only in
// the threads that it knows. The agent's thread must have no more than the program has kept.

namespace pagelend::agent {

/// Call it with the result of any call that changes them, which it returns. By then the agent's
/// thread has those of the caller.
long after_identity_change(long result);

/// The agent's thread calls it whenever it has nothing else to do.
void follow_identity();

/// It calls this at each message. Once a second, that looks whether all of the program's threads
/// have dropped rights by raw calls.
void follow_raw_identity();
/// Returns once such a look has ended.
void await_look_at_identity();

}  // namespace pagelend::agent
