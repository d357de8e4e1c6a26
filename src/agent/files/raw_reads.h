#pragma once

// No hook sees a read by io_uring, by AIO or by a `syscall` instruction of the program's own. So a
// process that may make one has each index checked whole before it could read any of it, and again
// at the end if the file has a new version by then. Any other process is checked so at the end, if
// the kernel's count shows that it has made one.

#include <cstdint>

namespace pagelend::agent {

/// Ends the job unless the descriptor reads the index's content there.
void check_in_parts(int fd, uint64_t offset, uint64_t end);

/// Call it before the process can open or read a file behind the hooks in any way. `pagelend run`
/// then answers for the indexes that the user has named.
void expect_unseen_reads();
/// Call it before the process can make its first such read. It does the same, and more.
void expect_raw_reads();
/// Starts counting if the job has indexes of its own, or if the program has inherited one.
void count_reads_from_the_start();
/// For a library that has been loaded and not yet started.
void look_at_library(const char* path);
/// For a new descriptor, which no read may ever show to the agent.
void examine_for_raw_reads(int fd);
/// The descriptor has just turned out to be an index's.
void check_before_raw_reads(int fd);
/// Call it before a descriptor is closed that may be an index's.
void check_after_raw_reads(int fd);
/// The same for all, before the process exits or runs another program.
void check_after_raw_reads();

}  // namespace pagelend::agent
