#pragma once

namespace pagelend::agent {

/// The agent's own thread. It attaches the process, carries out the node's orders, and kills the
/// process when the node goes. Its descriptors are in a table of its own, which the program can
/// neither see nor close. It touches no paged memory, and nothing thread-local.
int run_agent_thread(void* unused);

/// Whether the kernel gives this process a userfaultfd that can move pages.
bool can_page(int device);

/// Whether the process's memory keeps its userfaultfds open, as memory_anchor.h describes.
bool has_anchor();

/// The thread needs this many at once to attach: its link, the device and three userfaultfds.
inline constexpr unsigned kDescriptorsOfAgent = 5;

}  // namespace pagelend::agent
