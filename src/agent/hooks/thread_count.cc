// A program that must have one thread, as Chromium's zygote must before it forks, counts the links
// of /proc/self/task. The agent's thread is left out there: a child gets one of its own.

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <string_view>

#include "agent/evicting/crew.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

bool names_own_threads(std::string_view path) {
  if (path.ends_with('/')) path.remove_suffix(1);
  return path == "self/task" || path == "/proc/self/task";
}

// An old libc lacks some of the functions, which a program may find here by a weak reference.
template <class... Args>
int look(int (*next)(Args...), const char* path, struct stat* status, Args... arguments) {
  constexpr nlink_t kLinksOfTwoThreads = 4;
  if (next == nullptr) errno = ENOSYS;
  if (next == nullptr || next(arguments...) != 0) return -1;
  if (process != nullptr && process->control != nullptr && status->st_mode == (S_IFDIR | 0555) &&
      major(status->st_dev) == 0 && status->st_nlink >= kLinksOfTwoThreads && path != nullptr &&
      names_own_threads(path) && process->pid == sys(SYS_getpid)) {
    const auto count_again = [&] {
      next(arguments...);
      return static_cast<long>(status->st_nlink);
    };
    status->st_nlink = without_crew(count_again) - 1;
  }
  return 0;
}

}  // namespace

// libc's headers may define these functions inline, so they have other names here.
// NOLINTBEGIN(*-macro-parentheses, *-reserved-identifier)
#define LOOKS(symbol, parameters, ...)                                                  \
  __attribute__((visibility("default"))) int wrap_##symbol parameters __asm__(#symbol); \
  int wrap_##symbol parameters {                                                        \
    static constinit Found<int parameters> next(#symbol);                               \
    return look(next.get(), path, status, __VA_ARGS__);                                 \
  }
#define LOOKS_AT(symbol)                                                                      \
  LOOKS(symbol, (int folder, const char* path, struct stat* status, int flags), folder, path, \
        status, flags)
/// Programs that were built before glibc 2.33 call these.
#define LOOKS_AT_BY_VERSION(symbol)                                                          \
  LOOKS(symbol, (int version, int folder, const char* path, struct stat* status, int flags), \
        version, folder, path, status, flags)

LOOKS_AT(fstatat)
LOOKS_AT(fstatat64)
LOOKS_AT_BY_VERSION(__fxstatat)
LOOKS_AT_BY_VERSION(__fxstatat64)
// NOLINTEND(*-macro-parentheses, *-reserved-identifier)

}  // namespace pagelend::agent
