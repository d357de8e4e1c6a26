// Functions that libc never calls itself in a way that matters here, so ordinary symbols will do.
// libc's headers are left out, since they declare some of these as variadic, or inline.

#include <dlfcn.h>
#include <linux/sched.h>
#include <unistd.h>

#include "agent/hooks.h"

namespace pagelend::agent {
namespace {

using Function = long (*)(long, long, long, long, long, long, long);

/// Calls the next definition of `name`, which `cache` remembers.
long call_next(std::atomic<Function>& cache, const char* name, long a = 0, long b = 0, long c = 0,
               long d = 0, long e = 0, long f = 0, long g = 0) {
  if (cache == nullptr) cache = reinterpret_cast<Function>(dlsym(RTLD_NEXT, name));
  return cache.load()(a, b, c, d, e, f, g);
}

struct CloneStart {
  int (*function)(void*);
  void* argument;
};

int start_clone(void* start) {
  after_fork(0);
  return static_cast<CloneStart*>(start)->function(static_cast<CloneStart*>(start)->argument);
}

}  // namespace
}  // namespace pagelend::agent

using namespace pagelend::agent;  // NOLINT(google-build-using-namespace)

// NOLINTBEGIN(*-reserved-identifier, *-macro-parentheses, *-use-anonymous-namespace)

/// Defines `symbol` without declaring a function of that name.
#define WRAPPER(symbol, parameters)                                                     \
  __attribute__((visibility("default"))) int wrap_##symbol parameters __asm__(#symbol); \
  static std::atomic<Function> next_##symbol;                                           \
  int wrap_##symbol parameters
#define NEXT(symbol, ...) static_cast<int>(call_next(next_##symbol, #symbol, __VA_ARGS__))

WRAPPER(pidfd_getfd, (int pidfd, int fd, unsigned flags)) {
  return static_cast<int>(syscall(SYS_pidfd_getfd, pidfd, fd, flags));
}

WRAPPER(_Fork, ()) {
  before_fork();
  return static_cast<int>(after_fork(NEXT(_Fork, 0)));
}

WRAPPER(clone, (int (*function)(void*), long stack, int flags, void* argument, long parent_id,
                long tls, long child_id)) {
  const bool forks = (flags & CLONE_VM) == 0 && function != nullptr;
  if (forks) before_fork();
  CloneStart start{function, argument};
  const int child =
      NEXT(clone, reinterpret_cast<long>(forks ? start_clone : function), stack, flags,
           reinterpret_cast<long>(forks ? &start : argument), parent_id, tls, child_id);
  return forks ? static_cast<int>(after_fork(child)) : child;
}

WRAPPER(pthread_attr_setstack, (long attributes, long stack, long bytes)) {
  const int error = NEXT(pthread_attr_setstack, attributes, stack, bytes);
  if (error == 0) on_thread_stack(stack + bytes);
  return error;
}

// NOLINTEND(*-reserved-identifier, *-macro-parentheses, *-use-anonymous-namespace)
