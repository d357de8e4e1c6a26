// What a process does for its core file.

#include <sys/wait.h>

#include "pager/jobs/node_parts.h"
#include "pager/jobs/process.h"

namespace pagelend::pager {

void Process::watch_for_core(bool is_dumping) {
  core_watch_->look(agent_->process(), agent_->control(), is_dumping);
  if (core_watch_->expects_file()) status_.may_leave_core(number_);
}

// No exec can wait for the pages of memory that is dead.
bool Process::has_dumped_core() {
  if (!agent_ || space_.areas().size() == 0) return false;
  const ProcessHandle& process = agent_->process();
  if (core_watch_->has_dumped(agent_->control())) return !process.is_alive();
  return agent_->control().get().execs == 0 &&
         (userfault_.is_dead() || process.life() == ProcessHandle::Life::gone) &&
         WCOREDUMP(process.exit_status().value_or(0));
}

std::unique_ptr<CoreSender> Process::send_core(NodeParts& node, Quota& quota, Channel& keeper,
                                               std::function<void()> over) try {
  if (!has_dumped_core()) return nullptr;
  const CoreWatch::Seen& seen = core_watch_->seen();
  if (seen.folder.value_or("").empty()) {
    status_.note(kIncompleteCore);
    return nullptr;
  }
  const bool was_midway = facts().is_midway;
  lines_->flush();
  changes().drop_calls();
  changes().apply();
  loader().pause();
  evictor().keep_all();
  auto sender = std::make_unique<CoreSender>(
      loop_, node.slicer, quota, status_, own_space_,
      CoreHead{number_, program_.doorbell + kOsPageBytes, seen.limit},
      seen.has_all_copies && !was_midway && changes().empty(), std::move(over));
  keeper.send({.kind = job::Kind::core, .process = static_cast<uint64_t>(pid())}, *seen.folder,
              sender->take_reader().get());
  return sender;
} catch (const std::system_error&) {
  status_.note(kIncompleteCore);
  return nullptr;
}

}  // namespace pagelend::pager
