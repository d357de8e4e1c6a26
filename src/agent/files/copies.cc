// The kernel would copy an index's own pages, which a pipe or a socket keeps, and which may change
// before any check. So the target gets excerpts, which are checked copies in memory.
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "agent/base/far_memory.h"
#include "agent/files/index_reads.h"
#include "agent/files/opened_files.h"
#include "agent/files/read_counts.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// So much goes into one message of the kernel's `sendfile`.
constexpr size_t kExcerptBytes = 64 << 10;

/// The kernel's hashes and ciphers take each call for a whole message, of any size.
bool takes_whole_messages(int socket) {
  int domain = 0;
  socklen_t size = sizeof domain;
  sys(SYS_getsockopt, socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain == AF_ALG;
}

/// What a call has beyond those of `sendfile`.
struct Splice {
  off_t* target_position;
  unsigned flags;
  /// It is no `copy_file_range`.
  bool needs_pipe;
};

// The pipe is filled only once, as by the program's own call. Only `splice` can be cancelled.
long fill_pipe(int pipe, std::span<std::byte> bytes, std::optional<Splice> splice) {
  const bool waits = (sys(SYS_fcntl, pipe, F_GETFL) & O_NONBLOCK) == 0 &&
                     (!splice || (splice->flags & SPLICE_F_NONBLOCK) == 0);
  const unsigned flags = waits ? 0 : SPLICE_F_NONBLOCK;
  const iovec whole{bytes.data(), bytes.size()};
  long count =
      splice ? vmsplice(pipe, &whole, 1, flags) : sys(SYS_vmsplice, pipe, &whole, 1, flags);
  if (splice && count < 0) count = -errno;
  if (count != -EPERM && count != -ENOSYS) return count;
  // Some containers forbid that call. A pipe that has any room takes a page.
  if (pollfd room{pipe, POLLOUT}; !waits && sys(SYS_poll, &room, 1, 0) == 0) return -EAGAIN;
  return sys(SYS_write, pipe, bytes.data(), std::min(bytes.size(), kOsPageBytes));
}

/// `send` takes the excerpt, and gives a count or a negative errno. A pipe keeps its pages, so
/// each excerpt has new ones.
template <class Send>
ssize_t send_excerpt(IndexCopy& index, off_t* position, size_t bytes, Send send) {
  const off_t start = position != nullptr ? *position : sys(SYS_lseek, index.fd(), 0, SEEK_CUR);
  long count = start < 0 ? -EINVAL : map_far_away(bytes);
  if (!failed(count)) {
    const std::span excerpt(reinterpret_cast<std::byte*>(count), bytes);
    count = index.read_part(start, excerpt);
    if (count > 0) count = send(excerpt.first(count));
    sys(SYS_munmap, excerpt.data(), bytes);
  }
  if (failed(count)) {
    errno = static_cast<int>(-count);
    return -1;
  }
  position != nullptr ? * position += count : sys(SYS_lseek, index.fd(), count, SEEK_CUR);
  return count;
}

/// `copy` takes a count.
template <class Copy>
ssize_t copy_part(IndexCopy& index, const off_t* position, size_t bytes, Copy copy) {
  const ssize_t count = copy(bytes);
  if (count < 0) return count;
  const off_t end = position != nullptr ? *position : sys(SYS_lseek, index.fd(), 0, SEEK_CUR);
  if (end >= count) index.check_part(end - count, count);
  return count;
}

template <class Copy>
ssize_t checked(int from, off_t* position, int to, size_t bytes, std::optional<Splice> splice,
                Copy copy) {
  if (bytes == 0 || !is_index(from) ||
      (position != nullptr && !is_readable(reinterpret_cast<const uint64_t*>(position))))
    return copy(bytes);
  // `cp` tries a call that fails between file systems, which must not cost a read of the file.
  if (copy(0) < 0) return -1;
  struct stat target{};
  sys(SYS_fstat, to, &target);
  IndexCopy index(from);
  // `splice` looks at nothing if the count is zero. The kernel refuses what is left out here.
  const bool is_taken = (sys(SYS_fcntl, to, F_GETFL) & O_ACCMODE) != O_RDONLY &&
                        (!splice || splice->target_position == nullptr);
  if (S_ISFIFO(target.st_mode) && is_taken) {
    bytes = std::min<size_t>(bytes, sys(SYS_fcntl, to, F_GETPIPE_SZ));
    return send_excerpt(index, position, bytes,
                        [=](auto excerpt) { return fill_pipe(to, excerpt, splice); });
  }
  if (splice && splice->needs_pipe) return copy(bytes);
  bytes = std::min(bytes, kMaxReadBytes);
  if (S_ISSOCK(target.st_mode) && takes_whole_messages(to))
    return copy_part(index, position, bytes, copy);
  off_t* at = splice ? splice->target_position : nullptr;
  for (ssize_t done = 0;;) {
    const size_t part = std::min(bytes - done, kExcerptBytes);
    const auto send = [&](std::span<std::byte> excerpt) {
      if (done > 0 && index.was_interrupted()) return 0L;
      if (at == nullptr) return sys(SYS_write, to, excerpt.data(), excerpt.size());
      const long count = sys(SYS_pwrite64, to, excerpt.data(), excerpt.size(), *at);
      if (!failed(count)) *at += count;
      return count;
    };
    const ssize_t count = send_excerpt(index, position, part, send);
    if (count < 0) return done > 0 ? done : count;
    done += count;
    if (std::cmp_less(count, part) || std::cmp_equal(done, bytes) || index.was_interrupted())
      return done;
  }
}

}  // namespace

// NOLINTBEGIN(*-macro-parentheses)
/// A C library may lack the name, and a program that looks for it then finds ours.
#define COPY(name, symbol, number, parameters, splice, ...)                       \
  __attribute__((visibility("default"))) ssize_t name parameters __asm__(symbol); \
  ssize_t name parameters {                                                       \
    static constinit Found<decltype(name)> next(symbol);                          \
    return checked(from, position, to, bytes, splice, [=](size_t most) {          \
      if (next.get() == nullptr) return syscall(number, __VA_ARGS__);             \
      const ssize_t count = next.get()(__VA_ARGS__);                              \
      return counts_as_read(number) ? as_seen(count) : count;                     \
    });                                                                           \
  }
#define SEND(name, symbol)                                                            \
  COPY(name, symbol, SYS_sendfile, (int to, int from, off_t* position, size_t bytes), \
       std::nullopt, to, from, position, most)
#define SPLICE(name, symbol, number)                                                 \
  COPY(name, symbol, number,                                                         \
       (int from, off_t* position, int to, off_t* at, size_t bytes, unsigned flags), \
       Splice(at, flags, (number) == SYS_splice), from, position, to, at, most, flags)

SEND(wrap_sendfile, "sendfile")
SEND(wrap_sendfile64, "sendfile64")
SPLICE(wrap_splice, "splice", SYS_splice)
SPLICE(wrap_copy_file_range, "copy_file_range", SYS_copy_file_range)
// NOLINTEND(*-macro-parentheses)

}  // namespace pagelend::agent
