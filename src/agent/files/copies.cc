// The kernel copies from an index to a file itself, and each part is checked before the call goes
// on. A pipe or a socket would keep the file's own pages, and show later writes, so it gets those
// of an excerpt.
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "agent/base/system.h"
#include "agent/files/index_reads.h"
#include "agent/files/opened_files.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// What a socket refuses of an excerpt has been read in vain.
constexpr size_t kExcerptBytes = 256 << 10;
/// Handlers wait while a part is checked.
constexpr size_t kPartBytes = 4 << 20;

/// The kernel's hashes and ciphers take each call for a whole message, of any size.
bool takes_whole_messages(int socket) {
  int domain = 0;
  socklen_t size = sizeof domain;
  sys(SYS_getsockopt, socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain == AF_ALG;
}

/// `copy` takes the source, its position and a count.
template <class Copy>
ssize_t copy_part(IndexCopy& index, off_t* position, size_t bytes, bool keeps_pages, Copy copy) {
  const int from = index.fd();
  const auto place = [=] {
    return position != nullptr ? *position : sys(SYS_lseek, from, 0, SEEK_CUR);
  };
  const off_t start = place();
  if (start < 0) return copy(from, position, bytes);
  if (const int excerpt = keeps_pages ? index.excerpt(start, bytes) : -1; excerpt >= 0) {
    const std::optional<Version> made = cached_version(excerpt);
    off_t sent = 0;
    const ssize_t count = copy(excerpt, &sent, bytes);
    // Another thread may have put a file on that number while the call waited.
    if (cached_version(excerpt) == made) sys(SYS_close, excerpt);
    position != nullptr ? * position += sent : sys(SYS_lseek, from, sent, SEEK_CUR);
    return count;
  }
  const ssize_t count = copy(from, position, bytes);
  if (count < 0) return count;
  if (const off_t end = place(); end >= count) index.check_part(end - count, count);
  return count;
}

template <class Copy>
ssize_t checked(int from, off_t* position, int to, size_t bytes, Copy copy) {
  if (bytes == 0 || !is_index(from) ||
      (position != nullptr && !is_readable(reinterpret_cast<const uint64_t*>(position))))
    return copy(from, position, bytes);
  // `cp` tries a call that fails between file systems, which must not cost a read of the file.
  if (copy(from, position, 0) < 0) return -1;
  struct stat target{};
  sys(SYS_fstat, to, &target);
  IndexCopy index(from);
  // The kernel fills a pipe only once.
  if (S_ISFIFO(target.st_mode)) {
    constexpr int kGetPipeSize = 1032;
    bytes = std::min<size_t>(bytes, sys(SYS_fcntl, to, kGetPipeSize));
    return copy_part(index, position, bytes, true, copy);
  }
  const bool is_socket = S_ISSOCK(target.st_mode);
  bytes = std::min(bytes, kMaxReadBytes);
  if (is_socket && takes_whole_messages(to)) return copy_part(index, position, bytes, false, copy);
  for (ssize_t done = 0;;) {
    const size_t part = std::min(bytes - done, is_socket ? kExcerptBytes : kPartBytes);
    const ssize_t count =
        copy_part(index, position, part, is_socket, [&](int source, off_t* place, size_t most) {
          return done > 0 && index.was_interrupted() ? 0 : copy(source, place, most);
        });
    if (count < 0) return done > 0 ? done : count;
    done += count;
    if (std::cmp_less(count, part) || std::cmp_equal(done, bytes) || index.was_interrupted())
      return done;
  }
}

}  // namespace

// NOLINTBEGIN(*-macro-parentheses)
/// A C library may lack the name, and a program that looks for it then finds ours.
#define COPY(name, symbol, number, parameters, ...)                                          \
  __attribute__((visibility("default"))) ssize_t name parameters __asm__(symbol);            \
  ssize_t name parameters {                                                                  \
    static constinit Found<decltype(name)> next(symbol);                                     \
    return checked(from, position, to, bytes, [=](int source, off_t* place, size_t most) {   \
      return next.get() != nullptr ? next.get()(__VA_ARGS__) : syscall(number, __VA_ARGS__); \
    });                                                                                      \
  }
#define SEND(name, symbol)                                                                        \
  COPY(name, symbol, SYS_sendfile, (int to, int from, off_t* position, size_t bytes), to, source, \
       place, most)
#define SPLICE(name, symbol, number)                                                         \
  COPY(name, symbol, number,                                                                 \
       (int from, off_t* position, int to, off_t* at, size_t bytes, unsigned flags), source, \
       place, to, at, most, flags)

SEND(wrap_sendfile, "sendfile")
SEND(wrap_sendfile64, "sendfile64")
SPLICE(wrap_splice, "splice", SYS_splice)
SPLICE(wrap_copy_file_range, "copy_file_range", SYS_copy_file_range)
// NOLINTEND(*-macro-parentheses)

}  // namespace pagelend::agent
