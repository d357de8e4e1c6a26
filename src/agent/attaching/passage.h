#pragma once

// A container's root has neither the agent nor the node's socket. So a process that is about to
// enter one opens a passage: two descriptors, which all its descendants inherit and reach through
// /proc. One is a sealed copy of the agent, and the other names the socket. Neither is a folder or
// a file that could be written, so they open nothing else of the machine to the container.

#include <string_view>
#include "abi/names.h"

namespace pagelend::agent {

/// Call it when the program starts. It finds the passage by which the agent was loaded, if any.
void adopt_passage();
/// Call it before anything that may change the process's view of files. A failure shows at `exec`.
/// A process with several threads gets none.
void open_passage();
/// Whether this process or an ancestor has opened one. It may have been closed since.
bool has_passage();

/// The descriptor that names the node's socket, or -1.
int passage_to_node();
/// What LD_PRELOAD must name so that the next program loads the agent, or null if nothing would do.
const char* preloadable_agent();

/// Programs close the descriptors that they do not know, and the passage must stay open.
bool is_in_passage(int fd);
long on_close(int fd);
long on_close_range(unsigned first, unsigned last, unsigned flags);

}  // namespace pagelend::agent
