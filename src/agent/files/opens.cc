// Notices the files that a program opens, and those of /proc that paging would break. libc's
// headers may define these functions inline, so they have other names here.

#include "agent/files/opens.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstdio>
#include <string_view>

#include "agent/files/files.h"
#include "agent/files/index_reads.h"
#include "agent/files/offer.h"
#include "agent/files/opened_files.h"
#include "agent/files/read_counts.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/memory_file.h"

namespace pagelend::agent {
namespace {

bool is_in_proc(int fd) {
  struct statfs system{};
  return !failed(sys(SYS_fstatfs, fd, &system)) && system.f_type == PROC_SUPER_MAGIC;
}

// An evicted page loses its soft-dirty bit, and a collector would take it for unwritten. Until
// those bits are first cleared, the kernel shows every page as written. So what would clear them
// goes nowhere. False if that cannot be arranged.
bool keep_soft_dirty_bits(int fd, std::string_view path) {
  if (!path.ends_with("clear_refs") || !is_in_proc(fd)) return true;
  const long nowhere = sys(SYS_open, "/dev/null", O_WRONLY | O_CLOEXEC);
  if (failed(nowhere)) return false;
  const long result = sys(SYS_dup3, nowhere, fd, sys(SYS_fcntl, fd, F_GETFD) != 0 ? O_CLOEXEC : 0);
  sys(SYS_close, nowhere);
  return !failed(result);
}

bool is_memory_file(std::string_view path) { return path == "mem" || path.ends_with("/mem"); }

// It may run inside a library's wrapper, and so calls nothing by name.
FILE* on_open_stream(const char* path, FILE* stream) {
  if (process == nullptr || stream == nullptr) return stream;
  if (is_memory_file(path)) has_opened_memory_file = true;
  note_opened(stream->_fileno);
  constexpr int kNoWrites = 8;
  if ((stream->_flags & kNoWrites) == 0) note_writer(stream->_fileno);
  if (keep_soft_dirty_bits(stream->_fileno, path)) return stream;
  static constinit Found<int(FILE*), find_in_libc> close_stream("fclose");
  close_stream.get()(stream);
  errno = EACCES;
  return nullptr;
}

template <class Open>
int on_open(const char* path, int flags, Open open) {
  const bool only_reads = (flags & O_ACCMODE) == O_RDONLY;
  const int fd = open();
  if (process == nullptr || (flags & O_PATH) != 0) return fd;
  if (fd >= 0 && failed(after_open(fd, path))) {
    errno = EACCES;
    return -1;
  }
  if (fd >= 0) only_reads ? note_opened(fd) : note_writer(fd);
  return fd;
}

using Open = int(const char*, int, ...);
using OpenAt = int(int, const char*, int, ...);

using OpenStream = FILE*(const char*, const char*);
using ReopenStream = FILE*(const char*, const char*, FILE*);

// musl has only the plainest of these names.
void* find_open(const char* name) {
  void* found = find_next(name);
  if (found == nullptr && name[0] == 'c') return find_next("creat");
  if (found == nullptr && name[0] == 'f') return find_next(name[1] == 'r' ? "freopen" : "fopen");
  return found != nullptr ? found
                          : find_next(std::strstr(name, "at") != nullptr ? "openat" : "open");
}

}  // namespace

long after_open(long fd, const char* path) {
  if (failed(fd)) return fd;
  if (is_memory_file(path)) has_opened_memory_file = true;
  if (keep_soft_dirty_bits(as_new(static_cast<int>(fd)), path)) return fd;
  sys(SYS_close, fd);
  return -EACCES;
}

// NOLINTBEGIN(*-macro-parentheses)

/// Each passes on a mode, whether its caller has given one or not.
#define OPEN(name, symbol)                                                                   \
  __attribute__((visibility("default"))) int name(const char*, int, mode_t) __asm__(symbol); \
  int name(const char* path, int flags, mode_t mode) {                                       \
    static constinit Found<Open, find_open> next(symbol);                                    \
    return on_open(path, flags, [&] { return next.get()(path, flags, mode); });              \
  }
#define OPEN_AT(name, symbol)                                                                     \
  __attribute__((visibility("default"))) int name(int, const char*, int, mode_t) __asm__(symbol); \
  int name(int folder, const char* path, int flags, mode_t mode) {                                \
    static constinit Found<OpenAt, find_open> next(symbol);                                       \
    return on_open(path, flags, [&] { return next.get()(folder, path, flags, mode); });           \
  }
#define CREATE(name, symbol)                                                            \
  __attribute__((visibility("default"))) int name(const char*, mode_t) __asm__(symbol); \
  int name(const char* path, mode_t mode) {                                             \
    static constinit Found<int(const char*, mode_t), find_open> next(symbol);           \
    return on_open(path, O_WRONLY, [&] { return next.get()(path, mode); });             \
  }
#define OPEN_STREAM(name, symbol)                                                              \
  __attribute__((visibility("default"))) FILE* name(const char*, const char*) __asm__(symbol); \
  FILE* name(const char* path, const char* mode) {                                             \
    static constinit Found<OpenStream, find_open> next(symbol);                                \
    return on_open_stream(path, next.get()(path, mode));                                       \
  }
#define REOPEN_STREAM(name, symbol)                                                     \
  __attribute__((visibility("default"))) FILE* name(const char*, const char*,           \
                                                    FILE*) __asm__(symbol);             \
  FILE* name(const char* path, const char* mode, FILE* stream) {                        \
    static constinit Found<ReopenStream, find_open> next(symbol);                       \
    if (process != nullptr && stream->_fileno >= 0) forget_opened(stream->_fileno);     \
    return on_open_stream(path != nullptr ? path : "", next.get()(path, mode, stream)); \
  }

OPEN(wrap_open, "open")
OPEN(wrap_open64, "open64")
OPEN(wrap_checked_open, "__open_2")
OPEN(wrap_checked_open64, "__open64_2")
OPEN_AT(wrap_openat, "openat")
OPEN_AT(wrap_openat64, "openat64")
OPEN_AT(wrap_checked_openat, "__openat_2")
OPEN_AT(wrap_checked_openat64, "__openat64_2")
OPEN_STREAM(wrap_fopen, "fopen")
OPEN_STREAM(wrap_fopen64, "fopen64")
REOPEN_STREAM(wrap_freopen, "freopen")
REOPEN_STREAM(wrap_freopen64, "freopen64")
CREATE(wrap_creat, "creat")
CREATE(wrap_creat64, "creat64")

// NOLINTEND(*-macro-parentheses)

__attribute__((visibility("default"))) int wrap_pclose(FILE* stream) __asm__("pclose");
int wrap_pclose(FILE* stream) {
  static constinit Found<int(FILE*)> next("pclose");
  if (process != nullptr) forget_opened(stream->_fileno);
  const Reaping reaping;
  return next.get()(stream);
}

}  // namespace pagelend::agent
