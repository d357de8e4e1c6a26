#pragma once

// What the agent puts in place of the program's system calls. Each gives what the kernel would: a
// result, or a negative errno. Any of the program's threads may call them, signal handlers too.

#include <sys/types.h>

#include "agent/hooks/libc.h"
#include "agent/process.h"

namespace pagelend::agent {

/// Of Linux 6.10.
inline constexpr long kSysMseal = 462;

/// Puts the hooks into the GNU C library. Gives why the program cannot be paged, or null.
const char* hook_libc();
/// Makes the program part of the job that its environment names. Only the first call counts.
void start_agent(int count, char** arguments, char** environment,
                 const char* (*put_hooks)() = hook_libc);

/// Any call, by its number.
long on_syscall(long number, long a, long b, long c, long d, long e, long f);

/// `is_thread_stack` need not be set for one that goes to `on_thread_stack` or `before_clone`
/// later.
long on_mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd, off_t offset,
             bool is_thread_stack);
long on_munmap(uintptr_t address, size_t bytes);
long on_mremap(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target);
long on_mprotect(uintptr_t address, size_t bytes, int protection);
long on_pkey_mprotect(uintptr_t address, size_t bytes, int protection, int key);
long on_brk(uintptr_t wanted);

/// Empties a range, as madvise does with MADV_DONTNEED or MADV_FREE.
long discard(const Session& session, Range range, int advice);
long on_madvise(uintptr_t address, size_t bytes, int advice);
/// Call it before the program confines itself by seccomp.
void before_own_filter();
long on_prctl(int option, long a, long b, long c, long d);

/// Returns once the node has room for a copy of the process.
void before_fork();
/// Call it on both sides of a fork, with its result, which it returns.
long after_fork(long child);
/// Has a child of libc's fork attached before that resets its streams, and so before any handler.
Redirect streams_redirect();
/// It takes the place of `before_fork` for any kind of clone, and says whether the call is a fork.
bool before_clone(uint64_t flags, uintptr_t child_id);
long on_clone(uint64_t flags, uintptr_t stack, uintptr_t parent_id, uintptr_t child_id, long tls);
long on_clone3(const uint64_t* request, size_t bytes);

/// May run in a child of vfork.
long on_execveat(int folder, const char* path, char* const* arguments, char* const* environment,
                 int flags);
/// For a program that musl's loader has given the agent, as after Apptainer's raw `exec`. It
/// returns if the program must go on unpaged.
void start_again_with_musl(char** environment);

}  // namespace pagelend::agent
