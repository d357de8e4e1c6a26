#include <alloca.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/auxv.h>
#include <sys/prctl.h>

#include "abi/entering.h"
#include "abi/loadable.h"
#include "abi/names.h"
#include "agent/attaching/environment.h"
#include "agent/attaching/exec_room.h"
#include "agent/attaching/link.h"
#include "agent/attaching/passage.h"
#include "agent/base/apart.h"
#include "agent/files/raw_reads.h"
#include "agent/files/read_counts.h"
#include "agent/filter/filters.h"
#include "agent/hooks/core_limit.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// posix_spawn runs this on a small stack.
constexpr size_t kMaxStackBytes = 8192;

long execute(int folder, const char* path, char* const* arguments, char* const* environment,
             int flags) {
  const bool is_attached =
      process != nullptr && process->control != nullptr && process->pid == sys(SYS_getpid);
  const WithoutScouts in_old_memory(is_attached);
  if (is_attached) ++process->control->execs;
  release_core_limit();
  const long result = folder == AT_FDCWD && flags == 0
                          ? sys(SYS_execve, path, arguments, environment)
                          : sys(SYS_execveat, folder, path, arguments, environment, flags);
  reclaim_core_limit();
  if (result == -ENOEXEC) count_failed_exec(folder, path, flags);
  if (is_attached) --process->control->execs;
  return result;
}

// The kernel answers a wild pointer with EFAULT.
bool is_path(const char* path) {
  const uintptr_t word = round_down(reinterpret_cast<uintptr_t>(path), sizeof(uint64_t));
  return is_readable(reinterpret_cast<const uint64_t*>(word));
}

bool is_ready(char* const* environment, const char* agent) {
  return agent != nullptr && names_job(find_entry(environment, job::kTokenVariable)) &&
         find_entry(environment, kRunDirVariable) != nullptr &&
         std::strstr(value_of(find_entry(environment, kPreload)), agent) != nullptr;
}

bool names_our_job(char* const* environment) {
  return std::strcmp(find_entry(environment, job::kTokenVariable), membership.token_entry) == 0;
}

// A `pagelend run` inside the job has started a job of its own, with the agent that it has found.
// Anybody else has been sent another job's variables, as the proxies of MPI are.
bool is_for_another_job(char* const* environment) {
  if (!is_ready(environment, PAGELEND_AGENT_FILE) || names_our_job(environment)) return false;
  char name[16] = {};
  sys(SYS_prctl, PR_GET_NAME, name);
  return std::strcmp(name, kRelayName) == 0;
}

}  // namespace

// A program may empty or replace its child's environment. The child stays in the job all the same.
long on_execveat(int folder, const char* path, char* const* arguments, char* const* environment,
                 int flags) {
  note_offspring();
  check_after_raw_reads();
  const char* reason = nullptr;
  try_apart([&] { reason = why_not_loadable(folder, path, flags); }, std::max(folder, -1));
  const char* agent = preloadable_agent();
  // The relay of another job has seen to all that.
  if (is_for_another_job(environment)) return execute(folder, path, arguments, environment, flags);
  std::optional<Entering> entering;
  if (needs_entering(reason))
    reason = agent != nullptr ? entering.emplace(agent).obstacle() : nullptr;
  bool is_named = reason != nullptr;
  if (reason == kGainsPrivileges && has_paid_for_filter()) {
    warn(path, " gains no privileges: start it from the job's shell script");
    is_named = false;
  } else if (reason != nullptr) {
    warn_unpaged(path, reason);
  }
  if (is_ready(environment, agent) && names_our_job(environment) && !is_named)
    return execute(folder, path, arguments, environment, flags);
  if (agent == nullptr && !failed(sys(SYS_faccessat, folder, path, X_OK))) {
    warn_unpaged(path,
                 "the agent reaches a container only if that has /proc mounted, and if ulimit -f "
                 "allows a copy of it");
  }

  const size_t bytes = JobEnvironment::bytes_for(environment);
  const bool on_stack = bytes <= kMaxStackBytes;
  const ExecRoom room(on_stack ? 0 : bytes);
  const long memory = on_stack ? reinterpret_cast<long>(alloca(bytes)) : room.address();
  if (failed(memory)) return memory;

  JobEnvironment changed(environment, reinterpret_cast<void*>(memory));
  if (agent != nullptr) changed.rejoin(agent, environment, is_path(path) ? path : "");
  if (is_named) changed.mark_as_named();
  return execute(folder, path, arguments, changed.entries(), flags);
}

// Only the libraries' start-up code may have run. The arguments lie before the first environment,
// behind their count.
void start_again_with_musl(char** environment) {
  char text[PATH_MAX] = {};
  std::to_chars(text, std::end(text), sys(SYS_getpid));
  if (std::strcmp(value_of(find_entry(environment, kNamedVariable)), text) == 0) return;
  const auto place = reinterpret_cast<uintptr_t>(environment);
  const Range stack{reinterpret_cast<uintptr_t>(text), getauxval(AT_RANDOM)};
  text[std::max(sys(SYS_readlink, "/proc/self/exe", text, sizeof text - 1), 0L)] = '\0';
  const char* reason = "it uses musl, and was started past the agent";
  if (stack.contains(place) && why_not_loadable(AT_FDCWD, text, 0) == kUsesMusl) {
    char** arguments = environment - 1;
    while (reinterpret_cast<intptr_t>(arguments[-1]) != environment - 1 - arguments) --arguments;
    const ExecRoom room(JobEnvironment::bytes_for(environment));
    const Entering entering(agent_path());
    if (entering.obstacle() != nullptr) reason = entering.obstacle();
    if (entering.obstacle() == nullptr && !failed(room.address())) {
      JobEnvironment again(environment, reinterpret_cast<void*>(room.address()));
      again.rejoin(agent_path(), environment, text);
      // It gets here again if it cannot be hooked.
      again.mark_as_named();
      sys(SYS_execve, text, arguments, again.entries());
    }
  }
  warn_unpaged(program_invocation_name, reason);
}

}  // namespace pagelend::agent
