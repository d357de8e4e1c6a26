#include "agent/memory_file.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include "agent/files.h"
#include "agent/libc.h"

namespace pagelend::agent {
namespace {

using Write = ssize_t(int, const void*, size_t);
using Pwrite = ssize_t(int, const void*, size_t, off_t);

// Such a write gives a file's mapping a page of its own, so the node must not be replacing it.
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

ssize_t on_write(int fd, const void* data, size_t bytes) {
  static constinit Found<Write> next("write");
  before_write(fd, bytes, -1);
  return transfer_whole(fd, bytes, -1, true, [&](size_t done) {
    return next.get()(fd, static_cast<const char*>(data) + done, bytes - done);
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

// Each passes on an offset and flags, whether its caller has given them or not.
// NOLINTBEGIN(*-macro-parentheses)
#define WRITE_VECTORS(name, position)                                                              \
  __attribute__((visibility("default"))) ssize_t wrap_##name(int, const void*, int, off_t,         \
                                                             int) __asm__(#name);                  \
  ssize_t wrap_##name(int fd, const void* vectors, int count, off_t offset, int flags) {           \
    static constinit Found<decltype(wrap_##name)> next(#name);                                     \
    if (next.get() == nullptr) return syscall(SYS_pwritev2, fd, vectors, count, offset, 0, flags); \
    before_vectors(fd, position);                                                                  \
    return next.get()(fd, vectors, count, offset, flags);                                          \
  }

WRITE_VECTORS(writev, -1)
WRITE_VECTORS(pwritev, offset)
WRITE_VECTORS(pwritev2, offset)
WRITE_VECTORS(pwritev64, offset)
WRITE_VECTORS(pwritev64v2, offset)
// NOLINTEND(*-macro-parentheses)

}  // namespace pagelend::agent

using pagelend::agent::Found;
using pagelend::agent::on_pwrite;
using pagelend::agent::on_write;
using pagelend::agent::Pwrite;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)

extern "C" ssize_t write(int fd, const void* data, size_t bytes) {
  return on_write(fd, data, bytes);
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
