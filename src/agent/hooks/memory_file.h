#pragma once

// An access through /proc/self/mem cannot wait for a page, and fails with EIO instead. Some
// compilers write their code that way. So the hooks bring the page in, and try again.

#include <sys/types.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>

#include "agent/files/dead_mounts.h"

namespace pagelend::agent {

/// The program has opened a file of that name.
inline constinit std::atomic<bool> has_opened_memory_file = false;

/// Whether this may be a descriptor of a job's /proc/self/mem. It leaves errno alone.
bool may_be_memory_file(int fd);
/// Asks for the page. True if that was not enough yet, and it is worth asking again.
bool bring_in(uintptr_t address, bool writes);
uintptr_t position_of(int fd);

/// Of a FILE's `_flags2`.
inline constexpr int kStreamIsNotCancellable = 2;
/// Replaces libc's _IO_file_write, through which stdio writes.
ssize_t on_stdio_write(FILE* stream, const char* data, ssize_t bytes);

/// Gives the result of `transfer(0)`, which reads or writes all but that many of `bytes`, as if
/// every page were resident. A negative `offset` stands for the descriptor's position.
template <class Transfer>
ssize_t transfer_whole(int fd, size_t bytes, off_t offset, bool writes, Transfer transfer) {
  // A page can be evicted between two tries, but hardly this often.
  constexpr int kMaxTries = 8;
  ssize_t count = transfer(0);
  if (count < 0 && !writes) end_job_if_mount_is_dead(fd);
  // Pipes and sockets are often short, and their users go on by themselves.
  const bool is_short = count > 0 && static_cast<size_t>(count) < bytes;
  const bool may_lack_page =
      count < 0 ? errno == EIO : is_short && (offset >= 0 || has_opened_memory_file);
  if (!may_lack_page || !may_be_memory_file(fd)) return count;
  size_t done = count < 0 ? 0 : count;
  for (int tries = 0; done < bytes && tries < kMaxTries;) {
    if (!bring_in(offset < 0 ? position_of(fd) : offset + done, writes)) ++tries;
    count = transfer(done);
    if (count == 0 || (count < 0 && errno != EIO)) break;
    if (count < 0) continue;
    done += count;
    tries = 0;
  }
  return done > 0 ? static_cast<ssize_t>(done) : count;
}

}  // namespace pagelend::agent
