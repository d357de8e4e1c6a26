// Functions that libc never calls itself in a way that matters here, so ordinary symbols will do.
// libc's headers are left out, since they declare some of these as variadic, or inline.

#include <unistd.h>

#include "agent/attaching/identity.h"
#include "agent/attaching/last_thread.h"
#include "agent/attaching/link.h"
#include "agent/attaching/namespaces.h"
#include "agent/attaching/passage.h"
#include "agent/files/index_reads.h"
#include "agent/files/offer.h"
#include "agent/files/opened_files.h"
#include "agent/files/read_counts.h"
#include "agent/files/read_notes.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/own_stacks.h"
#include "agent/lines/lines.h"

namespace pagelend::agent {
namespace {

using Function = long(long, long, long, long, long, long, long);

long call(Function* next, long a = 0, long b = 0, long c = 0, long d = 0, long e = 0, long f = 0,
          long g = 0) {
  if (next != nullptr) return next(a, b, c, d, e, f, g);
  // An old libc lacks it, and the program has found it here by a weak reference.
  errno = ENOSYS;
  return -1;
}

bool sets_record_lock(int command) {
  constexpr int kSetLock = 6;
  constexpr int kAwaitLock = 7;
  return command == kSetLock || command == kAwaitLock;
}

bool duplicates(int command) {
  constexpr int kDuplicateUntilExec = 1030;
  return command == 0 || command == kDuplicateUntilExec;
}

bool sets_write_lease(int command, long type) {
  constexpr int kSetLease = 1024;
  constexpr int kForWriting = 1;
  return command == kSetLease && static_cast<int>(type) == kForWriting;
}

bool is_kill(long status) { return status != 0 && *reinterpret_cast<int*>(status) == SIGKILL; }

struct CloneStart {
  int (*function)(void*);
  void* argument;
};

int start_clone(void* start) {
  after_fork(0);
  const auto [function, argument] = *static_cast<CloneStart*>(start);
  return static_cast<int>(on_thread_exit(function(argument)));
}

}  // namespace
}  // namespace pagelend::agent

using namespace pagelend::agent;  // NOLINT(google-build-using-namespace)

// NOLINTBEGIN(*-reserved-identifier, *-macro-parentheses, *-use-anonymous-namespace)

/// Defines `symbol` without declaring a function of that name.
#define WRAPPER(symbol, parameters)                                                     \
  __attribute__((visibility("default"))) int wrap_##symbol parameters __asm__(#symbol); \
  static constinit Found<Function> next_##symbol(#symbol);                              \
  int wrap_##symbol parameters
#define NEXT(symbol, ...) static_cast<int>(call(next_##symbol.get(), __VA_ARGS__))

WRAPPER(pidfd_getfd, (int pidfd, int fd, unsigned flags)) {
  return static_cast<int>(libc_syscall(SYS_pidfd_getfd, pidfd, fd, flags));
}

WRAPPER(_Fork, ()) {
  before_fork();
  return static_cast<int>(after_fork(NEXT(_Fork, 0)));
}

WRAPPER(clone, (int (*function)(void*), long stack, int flags, void* argument, long parent_id,
                long tls, long child_id)) {
  const bool forks = function != nullptr && before_clone(static_cast<unsigned>(flags), child_id);
  CloneStart start{function, argument};
  const int child =
      NEXT(clone, reinterpret_cast<long>(forks ? start_clone : function), stack, flags,
           reinterpret_cast<long>(forks ? &start : argument), parent_id, tls, child_id);
  return forks ? static_cast<int>(after_fork(child)) : child;
}

WRAPPER(chroot, (long path)) {
  before_chroot();
  return NEXT(chroot, path);
}

WRAPPER(unshare, (int flags)) { return static_cast<int>(libc_syscall(SYS_unshare, flags)); }

WRAPPER(setns, (int fd, int kinds)) { return static_cast<int>(libc_syscall(SYS_setns, fd, kinds)); }

WRAPPER(close, (int fd)) {
  forget_opened(fd);
  return is_in_passage(fd) ? 0 : NEXT(close, fd);
}

#define REPLACES(symbol)                                        \
  WRAPPER(symbol, (int fd, int replaced, int flags)) {          \
    if (replaced != fd) forget_index(replaced);                 \
    return as_duplicate(fd, NEXT(symbol, fd, replaced, flags)); \
  }

REPLACES(dup2)
REPLACES(dup3)

WRAPPER(dup, (int fd)) { return as_duplicate(fd, NEXT(dup, fd)); }

WRAPPER(close_range, (unsigned first, unsigned last, int flags)) {
  if (has_passage()) return static_cast<int>(libc_syscall(SYS_close_range, first, last, flags));
  forget_plain_files(first, last);
  return NEXT(close_range, first, last, flags);
}

WRAPPER(closefrom, (int first)) {
  forget_plain_files(std::max(first, 0), ~0U);
  const bool is_done = (has_passage() || next_closefrom.get() == nullptr) &&
                       on_close_range(std::max(first, 0), ~0U, 0) == 0;
  return is_done ? 0 : NEXT(closefrom, first);
}

#define MAY_LOCK(symbol, condition)                                       \
  WRAPPER(symbol, (int fd, int command, long argument)) {                 \
    if (condition) before_record_lock();                                  \
    if (sets_write_lease(command, argument)) before_write_lease(fd);      \
    if (sets_write_lease(command, argument)) before_lease();              \
    if (!duplicates(command)) return NEXT(symbol, fd, command, argument); \
    return as_duplicate(fd, NEXT(symbol, fd, command, argument));         \
  }

MAY_LOCK(fcntl, sets_record_lock(command))
MAY_LOCK(fcntl64, sets_record_lock(command))
MAY_LOCK(lockf, true)
MAY_LOCK(lockf64, true)

/// Each could keep a process from attaching later. Or it would hide its growth.
#define ATTACH_BEFORE(symbol)                         \
  WRAPPER(symbol, (long a, long b, long c, long d)) { \
    attach_now();                                     \
    return NEXT(symbol, a, b, c, d);                  \
  }

ATTACH_BEFORE(prlimit)
ATTACH_BEFORE(prlimit64)
ATTACH_BEFORE(setrlimit)
ATTACH_BEFORE(setrlimit64)
ATTACH_BEFORE(shmget)

/// The agent's thread follows each of these. Another user might be unable to attach later.
#define CHANGES_IDENTITY(symbol, changes_user)                             \
  WRAPPER(symbol, (long a, long b, long c)) {                              \
    if (changes_user) attach_now();                                        \
    return static_cast<int>(after_identity_change(NEXT(symbol, a, b, c))); \
  }

CHANGES_IDENTITY(capset, false)
CHANGES_IDENTITY(initgroups, false)
CHANGES_IDENTITY(setegid, false)
CHANGES_IDENTITY(seteuid, true)
CHANGES_IDENTITY(setgid, false)
CHANGES_IDENTITY(setgroups, false)
CHANGES_IDENTITY(setregid, false)
CHANGES_IDENTITY(setresgid, false)
CHANGES_IDENTITY(setresuid, true)
CHANGES_IDENTITY(setreuid, true)
CHANGES_IDENTITY(setuid, true)

/// Each leaves the attributes with the stack that ends at `top`, or with none.
#define SETS_STACK(symbol, top)                                     \
  WRAPPER(symbol, (long attributes, long a, long b)) {              \
    const uintptr_t before = stack_named_by(attributes);            \
    const int error = NEXT(symbol, attributes, a, b);               \
    if (error == 0) forget_stack(attributes, before);               \
    if (error == 0 && (top) != 0) on_thread_stack(attributes, top); \
    return error;                                                   \
  }

SETS_STACK(pthread_attr_destroy, 0)
SETS_STACK(pthread_attr_setstack, a + b)
SETS_STACK(pthread_attr_setstackaddr, a)

WRAPPER(pthread_getattr_np, (long thread, long attributes)) {
  const int error = NEXT(pthread_getattr_np, thread, attributes);
  if (error == 0) on_attributes_of_thread(attributes);
  return error;
}

WRAPPER(sigaction, (int number, const struct sigaction* action, long before)) {
  if (action != nullptr && !sees_every_new_action())
    prepare_lines_for_signal(number, action->sa_handler);
  return NEXT(sigaction, number, reinterpret_cast<long>(action), before);
}

/// Each gives a pointer.
#define SETS_HANDLER(symbol)                                                                     \
  __attribute__((visibility("default"))) long wrap_##symbol(int, sighandler_t) __asm__(#symbol); \
  static constinit Found<Function> next_##symbol(#symbol);                                       \
  long wrap_##symbol(int number, sighandler_t handler) {                                         \
    if (!sees_every_new_action()) prepare_lines_for_signal(number, handler);                     \
    return call(next_##symbol.get(), number, reinterpret_cast<long>(handler));                   \
  }

SETS_HANDLER(__sysv_signal)
SETS_HANDLER(bsd_signal)
SETS_HANDLER(signal)
SETS_HANDLER(sigset)
SETS_HANDLER(sysv_signal)

/// `status` is where the child's goes, or zero. The rest say which child.
#define WAITS(symbol, options, status, ...)                                    \
  WRAPPER(symbol, (long a, long b, long c, long d)) {                          \
    int child = 0;                                                             \
    {                                                                          \
      const WaitForChild wait(static_cast<int>(options));                      \
      const Reaping reaping(__VA_ARGS__, static_cast<int>(options));           \
      child = reaping.result() ? *reaping.result() : NEXT(symbol, a, b, c, d); \
    }                                                                          \
    if (child > 0 && is_kill(status)) after_child_is_killed();                 \
    return child;                                                              \
  }

WAITS(wait, 0, a, -1)
WAITS(wait3, b, a, -1)
WAITS(wait4, c, b, static_cast<pid_t>(a))
WAITS(waitid, d, 0, static_cast<idtype_t>(a), static_cast<id_t>(b))
WAITS(waitpid, c, b, static_cast<pid_t>(a))

WRAPPER(system, (long command)) {
  const Reaping reaping;
  return NEXT(system, command);
}

WRAPPER(eventfd_read, (int fd, long value)) {
  const int result = NEXT(eventfd_read, fd, value);
  if (result == 0) as_seen(sizeof(uint64_t));
  return result;
}

// A thread that is cancelled inside a stub could not be unwound.
WRAPPER(pthread_setcanceltype, (int type, long before)) {
  if (type != PTHREAD_CANCEL_DEFERRED) end_lines();
  return NEXT(pthread_setcanceltype, type, before);
}

// Nobody can search a library for what it may have protected once it is gone.
WRAPPER(dlclose, (long library)) {
  end_lines();
  return NEXT(dlclose, library);
}

// NOLINTEND(*-reserved-identifier, *-macro-parentheses, *-use-anonymous-namespace)
