#pragma once

// A program with one thread may unmap a range and then map it again with MAP_FIXED. So what the
// agent maps when it attaches must not go wherever the kernel finds room.

namespace pagelend::agent {

/// Call it when the program starts.
void reserve_places();

/// Call it in a forked child. False if its limit of addresses leaves no room.
bool reserve_control_again();

/// These give what mmap gives.
long map_control(int fd);
long map_ring_page(long ring);

}  // namespace pagelend::agent
