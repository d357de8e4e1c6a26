#include <alloca.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "agent/guards.h"
#include "agent/hooks.h"
#include "agent/libc.h"
#include "agent/link.h"
#include "agent/loadable.h"
#include "config/config.h"

namespace pagelend::agent {
namespace {

constexpr const char* kPreload = "LD_PRELOAD";
/// posix_spawn runs this on a small stack.
constexpr size_t kMaxStackBytes = 8192;

long execute(int folder, const char* path, char* const* arguments, char* const* environment,
             int flags) {
  if (folder == AT_FDCWD && flags == 0) return sys(SYS_execve, path, arguments, environment);
  return sys(SYS_execveat, folder, path, arguments, environment, flags);
}

}  // namespace

// A program may empty or replace its child's environment. The child stays in the job all the same.
long on_execveat(int folder, const char* path, char* const* arguments, char* const* environment,
                 int flags) {
  const char* reason = why_not_loadable(folder, path, flags);
  if (reason == kGainsPrivileges && has_paid_for_filter()) {
    say({path, " gains no privileges: start it from the job's shell script"});
  } else if (reason != nullptr) {
    warn_unpaged(path, reason);
  }
  const char* preload = find_entry(environment, kPreload);
  const bool preloaded = preload != nullptr && std::strstr(preload, agent_path()) != nullptr;
  const char* run_dir = find_entry(environment, kRunDirVariable);
  const char* token = find_entry(environment, job::kTokenVariable);
  if (names_job(token) && run_dir != nullptr && preloaded) {
    return execute(folder, path, arguments, environment, flags);
  }

  size_t count = 0;
  while (environment != nullptr && environment[count] != nullptr) ++count;
  const char* others = preload != nullptr ? preload + std::strlen(kPreload) + 1 : "";
  const size_t table_bytes = (count + 4) * sizeof(char*);
  const size_t bytes =
      table_bytes + std::strlen(kPreload) + std::strlen(agent_path()) + std::strlen(others) + 3;
  const bool on_stack = bytes <= kMaxStackBytes;
  const long memory = on_stack ? reinterpret_cast<long>(alloca(bytes))
                               : sys(SYS_mmap, 0, bytes, PROT_READ | PROT_WRITE,
                                     MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (failed(memory)) return memory;

  char** table = reinterpret_cast<char**>(memory);
  char* new_preload = reinterpret_cast<char*>(memory) + table_bytes;
  char* end = stpcpy(stpcpy(new_preload, kPreload), "=");
  if (!preloaded) end = stpcpy(stpcpy(end, agent_path()), *others != '\0' ? ":" : "");
  stpcpy(end, others);
  char** next = std::copy_if(environment, environment + count, table, [&](const char* entry) {
    return entry != preload && entry != run_dir && entry != token;
  });
  for (char* entry : {new_preload, membership.run_dir_entry, membership.token_entry})
    *next++ = entry;
  *next = nullptr;
  const long result = execute(folder, path, arguments, table, flags);
  if (!on_stack) sys(SYS_munmap, memory, bytes);
  return result;
}

}  // namespace pagelend::agent
