#include "jobs/cores.h"

#include <sys/resource.h>

#include <fstream>

#include "jobs/core_notes.h"

namespace pagelend::pager {

using job::Core;

namespace {

Core::Sink sink_of_cores() {
  const int first = std::ifstream("/proc/sys/kernel/core_pattern").get();
  if (first == '|') return Core::Sink::pipe;
  return first == '@' ? Core::Sink::socket : Core::Sink::file;
}

// One byte allows no more than none does. A daemon without CAP_SYS_RESOURCE fails here.
bool allow_limit_of_one_byte(pid_t thread) {
  constexpr rlimit kRaised{0, 1};
  rlimit limit{};
  return prlimit(thread, RLIMIT_CORE, nullptr, &limit) == 0 && limit.rlim_max == 0 &&
         prlimit(thread, RLIMIT_CORE, &kRaised, nullptr) == 0;
}

}  // namespace

void prepare_core_limit(AgentLink& agent) {
  const Core::Sink sink = sink_of_cores();
  if (sink == Core::Sink::pipe) agent.process().look(allow_limit_of_one_byte);
  agent.control().get().core.sink = sink;
}

void note_core_of(AgentLink& agent, const Userfault& userfault, JobStatus& status) {
  const job::Control& control = agent.control().get();
  const Core::State state = control.core.state;
  const ProcessHandle& process = agent.process();
  if (state == Core::State::ordinary || control.execs != 0 ||
      (!userfault.is_dead() && process.is_alive()))
    return;
  const std::optional<int> end = process.exit_status();
  if (WCOREDUMP(end.value_or(0))) return status.note(kIncompleteCore);
  if (state != Core::State::withheld) return;
  if (!end) return status.note(kUnseenEnd);
  if (has_crashed_without_core(*end)) status.note(kNoCore);
}

}  // namespace pagelend::pager
