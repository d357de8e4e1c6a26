// The node's part in src/agent/hooks/core_limit.h.

#include <sys/resource.h>

#include <fstream>

#include "heap/jobs/core_notes.h"
#include "heap/jobs/process.h"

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

void Process::prepare_core_limit() {
  const Core::Sink sink = sink_of_cores();
  if (sink == Core::Sink::pipe) agent_->process().look(allow_limit_of_one_byte);
  agent_->control().get().core.sink = sink;
}

void Process::note_core() {
  if (!agent_) return;
  const job::Control& control = agent_->control().get();
  const Core::State state = control.core.state;
  const ProcessHandle& process = agent_->process();
  if (state == Core::State::ordinary || control.execs != 0 ||
      (!userfault_.is_dead() && process.is_alive()))
    return;
  const std::optional<int> status = process.exit_status();
  if (WCOREDUMP(status.value_or(0))) return status_.note(kIncompleteCore);
  if (state != Core::State::withheld) return;
  if (!status) return status_.note(kUnseenEnd);
  if (has_crashed_without_core(*status)) status_.note(kNoCore);
}

}  // namespace pagelend::pager
