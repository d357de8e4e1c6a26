#pragma once

// libc calls its own mmap and brk directly, so a preloaded symbol would miss all of malloc. The
// agent overwrites the functions' first instructions instead. Nothing here allocates, since the
// program's allocator must not start before that.

#include <link.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "agent/base/relocation.h"
#include "agent/base/system.h"

// musl lacks it, and must be able to load the agent.
#pragma weak _r_debug

namespace pagelend::agent {

struct Redirect {
  const char* name;
  void* replacement;
};

/// Call it while the process has one thread. It passes over functions that this version of libc
/// lacks. False if libc's code cannot be changed.
bool redirect_libc(std::span<const Redirect> redirects);

/// Whether a debugger has a breakpoint where one of the jumps would go. It would later write the
/// old byte back, into the jump.
bool meets_breakpoint(std::span<const Redirect> redirects);

/// The address of one of libc's own symbols, whoever else defines it, or null.
void* find_in_libc(const char* name);

/// Where one of libc's variables really is, or null.
void* find_libc_variable(const char* name);

/// Whether the code may be the one that maps the stacks of libc's threads. Before glibc 2.34 that
/// is in another library, and any code may be.
bool may_start_threads(const void* code);

/// The definition that the program would use without the agent, of a function that libc has too.
/// Unlike dlsym it takes no lock and leaves dlerror alone, so a signal handler may call it.
void* find_next(const char* name);

/// Whether the program, or one of its libraries, defines the symbol. Call it at start-up.
bool is_defined(const char* name);
bool is_defined_by_program(const char* name);

/// Whether the program's own file needs the symbol from a library.
bool is_used_by_program(const char* name);
/// The agent loads beside musl too, but only passes calls on there.
bool has_gnu_libc();

/// A function that `find` looks up when it is first needed.
template <class Function, void* (*find)(const char*) = find_next>
class Found {
 public:
  constexpr explicit Found(const char* name) : name_(name) {}

  Function* get() {
    if (address_.load(std::memory_order_relaxed) == nullptr) {
      relocate_if_early();
      address_ = find(name_);
    }
    return reinterpret_cast<Function*>(address_.load(std::memory_order_relaxed));
  }

 private:
  const char* name_;
  std::atomic<void*> address_ = nullptr;
};

/// libc's own dl_iterate_phdr. A program's might take a lock that the caller holds.
void visit_objects(int (*visit)(dl_phdr_info*, size_t, void*), void* data);

/// libc's own `syscall`. An emulator may have a function of that name.
long libc_syscall(long number, long a, long b = 0, long c = 0, long d = 0, long e = 0, long f = 0);

/// The next definition of a symbol that the agent defines, in any library, or null. It may
/// allocate.
void* find_after_agent(const char* name);

/// Code that can take the place of a function, since functions are 16 bytes apart.
using Jump = std::array<uint8_t, 12>;
Jump jump_to(void* target);

inline constexpr char kUnchangeable[] =
    "its code may not be changed, as under MemoryDenyWriteExecute";

/// Lets `write` change code, while the process has one thread. False if the kernel does not allow
/// it.
template <class Write>
bool while_writable(Range code, Write write) {
  code.start = round_down(code.start, kOsPageBytes);
  if (failed(sys(SYS_mprotect, code.start, code.bytes(), PROT_READ | PROT_WRITE | PROT_EXEC)))
    return false;
  write();
  return !failed(sys(SYS_mprotect, code.start, code.bytes(), PROT_READ | PROT_EXEC));
}
bool write_code(void* to, const void* code, size_t bytes);

/// New pages for code, which a short jump reaches from anywhere in `code`, or null.
uint8_t* map_code_below(Range code, size_t bytes);

/// This library's path, as it stands in LD_PRELOAD.
const char* agent_path();

}  // namespace pagelend::agent
