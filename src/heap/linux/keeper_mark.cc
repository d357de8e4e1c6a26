#include "heap/linux/keeper_mark.h"

#include <fcntl.h>

#include "os/process_handle.h"
#include "os/stopped_processes.h"

namespace pagelend::pager {
namespace {

/// The node's loop waits meanwhile.
constexpr Duration kPatience = 2ms;

pid_t relay_of(pid_t keeper) {
  // The kernel lists children in the order of their coming.
  const std::vector<pid_t> children = listed_children_of(keeper);
  return !children.empty() && status_line(children[0], "Name:\t") == kRelayName ? children[0] : 0;
}

}  // namespace

void mark_keeper(int parked_files, pid_t keeper) { fcntl(parked_files, F_SETOWN, keeper); }

pid_t marked_keeper(int parked_files) { return std::max(fcntl(parked_files, F_GETOWN), 0); }

bool halt_job(int parked_files, uid_t user, size_t most) {
  const pid_t pid = marked_keeper(parked_files);
  const ProcessHandle keeper({}, pid, user);
  if (pid == 0 || !keeper.is_users(pid)) return true;
  // The keeper would take the relay's death for the reason.
  const pid_t relay = relay_of(pid);
  StoppedProcesses job([&](pid_t each) { return each != relay && keeper.is_users(each); });
  if (!job.stop([pid] { return listed_children_of(pid); }, kPatience, most)) return false;
  // Once the command has gone, the keeper gives its reason through each process, and then kills it.
  if (relay != 0) job.kill();
  return true;
}

}  // namespace pagelend::pager
