#include "agent/attaching/apptainer.h"

#include <linux/limits.h>
#include <sys/mman.h>

#include "agent/attaching/environment.h"
#include "agent/attaching/link.h"
#include "agent/attaching/passage.h"
#include "agent/base/system.h"

namespace pagelend::agent {
namespace {

constexpr const char* kApptainerPrefix = "APPTAINERENV_";
constexpr const char* kSingularityPrefix = "SINGULARITYENV_";

const char* prefix_of(std::string_view program) {
  if (program.ends_with("/apptainer")) return kApptainerPrefix;
  return program.ends_with("/singularity") ? kSingularityPrefix : nullptr;
}

bool starts_a_container(char** arguments) {
  while (*arguments != nullptr && std::string_view(*arguments) != "run") ++arguments;
  return *arguments != nullptr;
}

// Apptainer also obeys Singularity's variables, and both hand on the host's own by default.
const char* users_preload(char* const* environment, const char* own_prefix) {
  for (const char* prefix : {own_prefix, kSingularityPrefix, ""}) {
    if (const char* entry = find_entry(environment, kPreload, prefix)) return value_of(entry);
  }
  return "";
}

}  // namespace

void step_aside_for_apptainer(char** arguments, char** environment) {
  char program[PATH_MAX] = {};
  sys(SYS_readlink, "/proc/self/exe", program, sizeof program - 1);
  if (std::string_view(program).ends_with("/docker") && starts_a_container(arguments)) {
    warn_unpaged("a container", "Docker's daemon starts it, so use pagelend-static inside it");
  }
  const char* prefix = prefix_of(program);
  if (prefix == nullptr) return;
  open_passage();
  const char* agent = preloadable_agent();
  const long memory = sys(SYS_mmap, 0, JobEnvironment::bytes_for(environment),
                          PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (has_passage() && agent != nullptr && !failed(memory)) {
    JobEnvironment changed(environment, reinterpret_cast<void*>(memory));
    changed.join(agent, users_preload(changed.entries(), prefix), prefix);
    sys(SYS_execve, program, arguments, changed.entries());
  }
  warn_unpaged("its container", "the agent cannot be handed to it");
}

}  // namespace pagelend::agent
