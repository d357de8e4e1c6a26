#pragma once

// Closing a file waits for its server, which may never answer. These leave such a file to a thread
// of its own, and go on with the others.

#include <set>
#include <vector>

namespace pagelend::holder {

void close_all(std::vector<int> descriptors);
void close_all_but(const std::set<int>& kept);
/// For a copy of the daemon, which would keep the memory of jobs that have gone.
void unmap_shared_memory();

}  // namespace pagelend::holder
