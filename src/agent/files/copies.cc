// The kernel copies from an index itself. What it has copied is checked before the call returns.
#include "agent/base/system.h"
#include "agent/files/index_reads.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

template <class Copy>
ssize_t checked(int from, const off_t* position, size_t bytes, Copy copy) {
  if (bytes == 0 || !is_index(from) ||
      (position != nullptr && !is_readable(reinterpret_cast<const uint64_t*>(position))))
    return copy(bytes);
  // `cp` tries a call that fails between file systems, which must not cost a pass over the file.
  if (copy(0) < 0) return -1;
  const auto place = [=] {
    return position != nullptr ? *position : sys(SYS_lseek, from, 0, SEEK_CUR);
  };
  if (const off_t start = place(); start >= 0) before_copy(from, start, bytes);
  const ssize_t count = copy(bytes);
  if (count < 0) return count;
  if (const off_t end = place(); end >= count) check_copied(from, end - count, count);
  return count;
}

}  // namespace

// NOLINTBEGIN(*-macro-parentheses)
/// A C library may lack the name, and a program that looks for it then finds ours.
#define COPY(name, symbol, number, parameters, ...)                                          \
  __attribute__((visibility("default"))) ssize_t name parameters __asm__(symbol);            \
  ssize_t name parameters {                                                                  \
    static constinit Found<decltype(name)> next(symbol);                                     \
    return checked(from, position, bytes, [=](size_t most) {                                 \
      return next.get() != nullptr ? next.get()(__VA_ARGS__) : syscall(number, __VA_ARGS__); \
    });                                                                                      \
  }
#define SEND(name, symbol)                                                                      \
  COPY(name, symbol, SYS_sendfile, (int to, int from, off_t* position, size_t bytes), to, from, \
       position, most)
#define SPLICE(name, symbol, number)                                                       \
  COPY(name, symbol, number,                                                               \
       (int from, off_t* position, int to, off_t* at, size_t bytes, unsigned flags), from, \
       position, to, at, most, flags)

SEND(wrap_sendfile, "sendfile")
SEND(wrap_sendfile64, "sendfile64")
SPLICE(wrap_splice, "splice", SYS_splice)
SPLICE(wrap_copy_file_range, "copy_file_range", SYS_copy_file_range)
// NOLINTEND(*-macro-parentheses)

}  // namespace pagelend::agent
