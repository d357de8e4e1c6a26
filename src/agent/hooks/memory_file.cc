#include "agent/hooks/memory_file.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <span>

#include "agent/files/files.h"
#include "agent/files/index_reads.h"
#include "agent/files/read_counts.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

using Write = ssize_t(int, const void*, size_t);
using Pwrite = ssize_t(int, const void*, size_t, off_t);

// Such a write would give a mapping of an image a page of its own, without a fault.
void before_write(int fd, size_t bytes, off_t offset) {
  if (!has_opened_memory_file || bytes == 0 || !may_be_memory_file(fd)) return;
  const uintptr_t start = offset < 0 ? position_of(fd) : offset;
  const Range range{round_down(start, kOsPageBytes), round_up(start + bytes, kOsPageBytes)};
  if (may_hold_paged_file(range)) unpage_files(Session(), range);
}

// The kernel has yet to check the vectors, so their size is not known.
void before_vectors(int fd, off_t offset) {
  if (!has_opened_memory_file || !may_be_memory_file(fd)) return;
  const uintptr_t start = offset < 0 ? position_of(fd) : offset;
  const Range rest = job::kEverywhere.within({round_down(start, kOsPageBytes), UINTPTR_MAX});
  if (may_hold_paged_file(rest)) unpage_files(Session(), rest);
}

ssize_t write_by_number(int fd, const void* data, size_t bytes) {
  return libc_syscall(SYS_write, fd, reinterpret_cast<long>(data), static_cast<long>(bytes));
}

// The kernel takes the vectors one by one there too, and has checked them by now.
ssize_t finish_vectors(int fd, const iovec* vectors, int count, off_t offset, bool writes,
                       ssize_t result) {
  if (result < 0 && !writes) end_job_if_mount_is_dead(fd);
  if (!(result < 0 ? errno == EIO : has_opened_memory_file.load()) || !may_be_memory_file(fd))
    return result;
  const long at_position = writes ? SYS_write : SYS_read;
  const long at_offset = writes ? SYS_pwrite64 : SYS_pread64;
  size_t done = std::max(result, 0L);
  size_t end = 0;
  for (const iovec& part : std::span(vectors, count)) {
    if (done < end) break;
    end += part.iov_len;
    if (done >= end) continue;
    const size_t bytes = end - done;
    char* data = static_cast<char*>(part.iov_base) + part.iov_len - bytes;
    const off_t start = offset < 0 ? offset : offset + static_cast<off_t>(done);
    const auto transfer = [=](size_t skipped) {
      return libc_syscall(start < 0 ? at_position : at_offset, fd,
                          reinterpret_cast<long>(data + skipped),
                          static_cast<long>(bytes - skipped), start + static_cast<off_t>(skipped));
    };
    done += std::max(0L, transfer_whole(fd, bytes, start, writes, transfer));
  }
  return done > 0 ? static_cast<ssize_t>(done) : result;
}

std::optional<ssize_t> read_vectors_of_index(std::string_view call, int fd,
                                             std::span<const iovec> vectors, off_t offset,
                                             int flags) {
  const bool has_flags = call.ends_with('2');
  const bool is_at_position = call == "readv" || (has_flags && offset == -1);
  return read_index(fd, vectors, is_at_position ? std::nullopt : std::optional(offset),
                    {.flags = has_flags ? flags : 0});
}

// glibc 2.43's fwrite relies on it after a failed flush. An older stream has padding there.
uint64_t& total_written_by(FILE* stream) {
  constexpr size_t kWord = 25;
  static_assert((kWord + 1) * sizeof(uint64_t) <= sizeof *stream);
  return reinterpret_cast<uint64_t*>(stream)[kWord];
}

ssize_t on_write(Write* next, int fd, const void* data, size_t bytes) {
  before_write(fd, bytes, -1);
  return transfer_whole(fd, bytes, -1, true, [&](size_t done) {
    return next(fd, static_cast<const char*>(data) + done, bytes - done);
  });
}

ssize_t on_pwrite(Pwrite* next, int fd, const void* data, size_t bytes, off_t offset) {
  before_write(fd, bytes, offset);
  return transfer_whole(fd, bytes, offset, true, [&](size_t done) {
    return next(fd, static_cast<const char*>(data) + done, bytes - done,
                offset + static_cast<off_t>(done));
  });
}

}  // namespace

bool may_be_memory_file(int fd) {
  struct statfs system{};
  struct stat file{};
  return process != nullptr && process->control != nullptr && sys(SYS_fstat, fd, &file) == 0 &&
         file.st_mode == (S_IFREG | S_IRUSR | S_IWUSR) && file.st_size == 0 &&
         sys(SYS_fstatfs, fd, &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
}

// That file overrides a page's protection, which a fault does not. So the node must then act as if
// there had been one.
bool bring_in(uintptr_t address, bool writes) {
  constexpr timespec kPause{.tv_nsec = 100'000};
  const Range half = pages_at(round_down(address, kOsPageBytes), kOsPageBytes);
  if (writes && may_hold_paged_file(half)) unpage_files(Session(), half);
  if (advise(half, writes ? MADV_POPULATE_WRITE : MADV_POPULATE_READ) != -EINVAL ||
      Session().call(job::Call::Kind::touch, half, writes ? 1 : 0) <= 0) {
    return false;
  }
  sys(SYS_nanosleep, &kPause, nullptr);
  return true;
}

uintptr_t position_of(int fd) { return sys(SYS_lseek, fd, 0, SEEK_CUR); }

ssize_t on_stdio_write(FILE* stream, const char* data, ssize_t bytes) {
  static constinit Found<Write, find_in_libc> libc_write("write");
  Write* next =
      (stream->_flags2 & kStreamIsNotCancellable) == 0 ? libc_write.get() : write_by_number;
  ssize_t done = 0;
  while (done < bytes) {
    const ssize_t count = on_write(next, stream->_fileno, data + done, bytes - done);
    if (count < 0) {
      stream->_flags |= _IO_ERR_SEEN;
      break;
    }
    done += count;
    total_written_by(stream) += count;
  }
  if (stream->_offset >= 0) stream->_offset += done;
  return done;
}

// Each passes on six whole words, whether its caller has given them or not. A library may have a
// function of its own by that name.
// NOLINTBEGIN(*-macro-parentheses)
#define VECTORS(name, position, writes)                                                        \
  __attribute__((visibility("default"))) ssize_t wrap_##name(long, const iovec*, long, off_t,  \
                                                             long, long) __asm__(#name);       \
  ssize_t wrap_##name(long fd, const iovec* vectors, long count, off_t offset, long flags,     \
                      long last) {                                                             \
    static constinit Found<decltype(wrap_##name)> next(#name);                                 \
    if (next.get() == nullptr)                                                                 \
      return libc_syscall(writes ? SYS_pwritev2 : SYS_preadv2, static_cast<int>(fd),           \
                          reinterpret_cast<long>(vectors), static_cast<int>(count), offset, 0, \
                          flags);                                                              \
    static constinit Found<decltype(wrap_##name), find_in_libc> libcs(#name);                  \
    if (!writes && next.get() == libcs.get()) {                                                \
      if (const auto served = read_vectors_of_index(#name, static_cast<int>(fd),               \
                                                    {vectors, static_cast<unsigned>(count)},   \
                                                    offset, static_cast<int>(flags)))          \
        return *served;                                                                        \
    }                                                                                          \
    if (writes) before_vectors(static_cast<int>(fd), position);                                \
    const ssize_t result = next.get()(fd, vectors, count, offset, flags, last);                \
    if (!writes && next.get() == libcs.get()) as_seen(result);                                 \
    return finish_vectors(static_cast<int>(fd), vectors, static_cast<int>(count), position,    \
                          writes, result);                                                     \
  }

VECTORS(readv, -1, false)
VECTORS(preadv, offset, false)
VECTORS(preadv2, offset, false)
VECTORS(preadv64, offset, false)
VECTORS(preadv64v2, offset, false)
VECTORS(writev, -1, true)
VECTORS(pwritev, offset, true)
VECTORS(pwritev2, offset, true)
VECTORS(pwritev64, offset, true)
VECTORS(pwritev64v2, offset, true)
// NOLINTEND(*-macro-parentheses)

}  // namespace pagelend::agent

using pagelend::agent::Found;
using pagelend::agent::on_pwrite;
using pagelend::agent::on_write;
using pagelend::agent::Pwrite;
using pagelend::agent::Write;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)

extern "C" ssize_t write(int fd, const void* data, size_t bytes) {
  static constinit Found<Write> next("write");
  return on_write(next.get(), fd, data, bytes);
}

extern "C" ssize_t pwrite(int fd, const void* data, size_t bytes, off_t offset) {
  static constinit Found<Pwrite> next("pwrite");
  return on_pwrite(next.get(), fd, data, bytes, offset);
}

extern "C" ssize_t pwrite64(int fd, const void* data, size_t bytes, off_t offset) {
  static constinit Found<Pwrite> next("pwrite64");
  return on_pwrite(next.get(), fd, data, bytes, offset);
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
