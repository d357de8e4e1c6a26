// What _FORTIFY_SOURCE makes of `read` and `pread`. Inside libc, they pass through neither symbol.

#include "agent/files/index_reads.h"
#include "agent/files/read_counts.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {

// NOLINTBEGIN(*-macro-parentheses)

/// A library that replaces the function may give other bytes than the descriptor's file has.
#define CHECKED_READ(name, symbol, parameters, arguments, position)                  \
  __attribute__((visibility("default"))) ssize_t name parameters __asm__(symbol);    \
  ssize_t name parameters {                                                          \
    static constinit Found<decltype(name)> next(symbol);                             \
    static constinit Found<decltype(name), find_in_libc> libcs(symbol);              \
    if (bytes <= room && next.get() == libcs.get()) {                                \
      if (const auto served = read_index(fd, data, bytes, position)) return *served; \
    }                                                                                \
    const ssize_t count = next.get() arguments;                                      \
    return next.get() == libcs.get() ? as_seen(count) : count;                       \
  }
#define CHECKED_PREAD(name, symbol)                                                         \
  CHECKED_READ(name, symbol, (int fd, void* data, size_t bytes, off_t offset, size_t room), \
               (fd, data, bytes, offset, room), offset)

CHECKED_READ(wrap_checked_read, "__read_chk", (int fd, void* data, size_t bytes, size_t room),
             (fd, data, bytes, room), std::nullopt)
CHECKED_PREAD(wrap_checked_pread, "__pread_chk")
CHECKED_PREAD(wrap_checked_pread64, "__pread64_chk")

// NOLINTEND(*-macro-parentheses)

}  // namespace pagelend::agent
