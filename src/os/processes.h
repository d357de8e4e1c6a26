#pragma once

// What /proc says of the machine's processes. Any thread may ask. A process that has gone gives
// empty answers, and only its environment is read from its memory, which can wait for the pager.

#include <sys/types.h>

#include <string>
#include <vector>

#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend {

/// The fields of /proc/PID/stat that we use.
struct ProcessStat {
  /// As in ps, or 0 if there is no such process.
  char state = 0;
  pid_t parent = 0;
  unsigned flags = 0;
  int threads = 0;
  /// Since boot, rounded down to a tick.
  Duration start{};
  /// False while exec is loading it.
  bool has_program = false;
  /// As `waitpid` will give it, once the process is exiting.
  int exit_status = 0;

  bool is_stopped() const { return state == 'T' || state == 't'; }
  /// This holds from before the process leaves its cgroup or closes its files.
  bool is_exiting() const;
  /// A process keeps its files open until its last thread has gone.
  bool has_ended() const { return state == 0 || state == 'X' || (state == 'Z' && threads <= 1); }
};
ProcessStat stat_of(pid_t process);
ProcessStat stat_of_thread(pid_t thread);

/// What follows `name` in /proc/PID/status.
std::string status_line(pid_t pid, std::string_view name);
/// Unlike `stat_of`, this never waits for a process that is in exec.
bool is_stopped(pid_t pid);
/// Nor does this. Zero if the process has gone.
pid_t parent_of(pid_t pid);
/// The id by which the thread knows itself, in its own PID namespace.
pid_t own_id_of(pid_t thread);
/// Whether `user` may look into the process. A pid can pass to another user, by reuse or by setuid.
bool belongs_to(pid_t pid, uid_t user);
/// The NAME=VALUE entries with which its program started.
std::vector<std::string> environment_of(pid_t pid);
bool has_variable(pid_t pid, std::string_view entry);
/// A pidfd.
Fd open_process(pid_t pid);

/// No member has a parent elsewhere in its session. It looks at every process of the machine.
bool is_orphaned(pid_t group);

std::vector<pid_t> all_processes();
std::vector<pid_t> threads_of(pid_t process);
/// It looks at every process of the machine.
std::vector<pid_t> children_of(pid_t parent);
/// The kernel's own list is quicker, but may leave a child out while another exits.
std::vector<pid_t> listed_children_of(pid_t parent);

}  // namespace pagelend
