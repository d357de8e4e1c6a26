#pragma once

// libc calls its own mmap and brk directly, so a preloaded symbol would miss all of malloc. The
// agent overwrites the functions' first instructions instead. Nothing here allocates, since the
// program's allocator must not start before that.

#include <link.h>

#include <span>

namespace pagelend::agent {

struct Redirect {
  const char* name;
  void* replacement;
};

/// Call it while the process has one thread. False if libc's code cannot be changed.
bool redirect_libc(std::span<const Redirect> redirects);

/// The address of one of libc's own symbols, whoever else defines it, or null.
void* find_in_libc(const char* name);

/// The next definition of a symbol that the agent defines, in any library, or null. It may
/// allocate.
void* find_after_agent(const char* name);

/// Overwrites code, while the process has one thread. False if the kernel does not allow it.
bool write_code(void* to, const void* code, size_t bytes);

/// This library's path, as it stands in LD_PRELOAD.
const char* agent_path();

}  // namespace pagelend::agent
