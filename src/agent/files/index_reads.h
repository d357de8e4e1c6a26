#pragma once

// The program keeps its own descriptor of an index, so its status, locks, mappings and heirs are
// the file's. Only the bytes of its reads come from the node, through shared memory. Whatever the
// node cannot give is read from the descriptor, and checked.

#include <sys/stat.h>
#include <sys/uio.h>

#include <cstdint>
#include <optional>
#include <span>

#include "abi/version.h"

namespace pagelend::agent {

/// The kernel's limit for one read.
inline constexpr size_t kMaxReadBytes = 0x7ffff000;

/// Call it when the program has opened a file for reading.
void look_for_index(int fd, const struct stat& file);
/// The same for writing. A process reads its own changes, so that file is no index to it any more.
void note_writer(int fd);
/// The kernel gives one only if nobody else has the file open.
void before_write_lease(int fd);
/// Call it before the program closes or replaces a descriptor.
void forget_index(int fd);
/// For a call's new descriptor. No hook may have seen the last one of that number go.
int as_new(int fd);
void forget_plain_files(unsigned first, unsigned last);
/// It asks, for as long as a read would wait.
bool is_index_of_silent_node(int fd);
/// Gives what the kernel's `lseek` does, or nothing if the descriptor is no index's. A read moves
/// the position in two steps, and no seek of the job comes between them.
std::optional<long> seek_index(int fd, off_t offset, int whence);

bool is_index(int fd);
/// It asks no node, and records nothing.
bool may_be_index(int fd);
/// Call it before the program makes a child that shares its memory, and runs beside it.
void before_borrower();
/// Of a descriptor that is known to be an index's.
std::optional<Version> opened_version(int fd);

/// For one call in which the kernel copies from an index to another descriptor.
class IndexCopy {
 public:
  explicit IndexCopy(int fd) : fd_(fd) {}

  int fd() const { return fd_; }
  void check_part(uint64_t offset, size_t bytes);
  /// As a checked `pread`. It gives a negative errno for a failure.
  long read_part(uint64_t offset, std::span<std::byte> buffer);
  /// Whether a handler has run after one of those, which would have ended the kernel's call.
  bool was_interrupted() const { return was_interrupted_; }

 private:
  template <class Step>
  void take(Step step);

  int fd_;
  bool was_interrupted_ = false;
};

struct ReadOptions {
  /// As for `preadv2`.
  int flags = 0;
  bool may_cancel = true;
};
/// Gives what libc's `readv` or `preadv` would, or nothing if the read is the kernel's to do.
std::optional<ssize_t> read_index(int fd, std::span<const iovec> parts, std::optional<off_t> offset,
                                  ReadOptions options = {});
inline std::optional<ssize_t> read_index(int fd, void* data, size_t bytes,
                                         std::optional<off_t> offset, ReadOptions options = {}) {
  const iovec whole{data, bytes};
  return read_index(fd, {&whole, 1}, offset, options);
}

}  // namespace pagelend::agent
