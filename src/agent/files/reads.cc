#include "agent/files/reads.h"

#include <unistd.h>

#include "agent/base/system.h"
#include "agent/files/index_reads.h"
#include "agent/files/opened_files.h"
#include "agent/files/read_counts.h"
#include "agent/files/read_notes.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/memory_file.h"

namespace pagelend::agent {
namespace {

using Read = ssize_t(int, void*, size_t);
using Pread = ssize_t(int, void*, size_t, off_t);
using Seek = off_t(int, off_t, int);

constinit Found<Read, find_in_libc> libc_read("read");
constinit Found<Pread, find_in_libc> libc_pread("pread64");

long as_from_libc(long result) {
  if (failed(result)) errno = static_cast<int>(-result);
  return failed(result) ? -1 : result;
}

ssize_t read_from_kernel(int fd, void* data, size_t bytes) {
  note_read(fd, data, bytes, -1);
  if (const auto count = read_index(fd, data, bytes, {})) return *count;
  return transfer_whole(fd, bytes, -1, false, [=](size_t done) {
    return as_seen(libc_read.get()(fd, static_cast<char*>(data) + done, bytes - done));
  });
}

// A library that replaces the function may give other bytes than the descriptor's file has.
ssize_t on_read(int fd, void* data, size_t bytes) {
  static constinit Found<Read> next("read");
  return (next.get() == libc_read.get() ? read_from_kernel : next.get())(fd, data, bytes);
}

ssize_t on_pread(Pread* next, int fd, void* data, size_t bytes, off_t offset) {
  if (next == libc_pread.get()) {
    if (offset >= 0) note_read(fd, data, bytes, offset);
    if (const auto count = read_index(fd, data, bytes, offset)) return *count;
  }
  return transfer_whole(fd, bytes, offset, false, [=](size_t done) {
    const ssize_t count =
        next(fd, static_cast<char*>(data) + done, bytes - done, offset + static_cast<off_t>(done));
    return next == libc_pread.get() ? as_seen(count) : count;
  });
}

off_t on_seek(Seek* next, int fd, off_t offset, int whence) {
  static constinit Found<Seek, find_in_libc> libc_seek("lseek64");
  // musl has only the plainer name.
  if (next == nullptr) return as_from_libc(sys(SYS_lseek, fd, offset, whence));
  const auto position = next == libc_seek.get() ? seek_index(fd, offset, whence) : std::nullopt;
  return position ? as_from_libc(*position) : next(fd, offset, whence);
}

}  // namespace

// No other library sees stdio's reads without the agent, so none does here.
ssize_t on_stdio_read(FILE* stream, void* buffer, ssize_t bytes) {
  constexpr int kNotCancellable = 2;
  if ((stream->_flags2 & kNotCancellable) == 0) {
    return read_from_kernel(stream->_fileno, buffer, bytes);
  }
  if (const auto count = read_index(stream->_fileno, buffer, bytes, {}, {.may_cancel = false}))
    return *count;
  return as_from_libc(sys(SYS_read, stream->_fileno, buffer, bytes));
}

int on_stdio_close(FILE* stream) {
  forget_opened(stream->_fileno);
  return static_cast<int>(as_from_libc(sys(SYS_close, stream->_fileno)));
}

}  // namespace pagelend::agent

using pagelend::agent::Found;
using pagelend::agent::on_pread;
using pagelend::agent::on_read;
using pagelend::agent::on_seek;
using pagelend::agent::Pread;
using pagelend::agent::Seek;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)

extern "C" ssize_t read(int fd, void* data, size_t bytes) { return on_read(fd, data, bytes); }

extern "C" ssize_t pread(int fd, void* data, size_t bytes, off_t offset) {
  static constinit Found<Pread> next("pread");
  return on_pread(next.get(), fd, data, bytes, offset);
}

extern "C" ssize_t pread64(int fd, void* data, size_t bytes, off_t offset) {
  static constinit Found<Pread> next("pread64");
  return on_pread(next.get(), fd, data, bytes, offset);
}

extern "C" off_t lseek(int fd, off_t offset, int whence) noexcept {
  static constinit Found<Seek> next("lseek");
  return on_seek(next.get(), fd, offset, whence);
}

extern "C" off_t lseek64(int fd, off_t offset, int whence) noexcept {
  static constinit Found<Seek> next("lseek64");
  return on_seek(next.get(), fd, offset, whence);
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
