#pragma once

#include <functional>
#include <map>

#include "heap/linux/blocking_userfault.h"
#include "heap/linux/datagrams.h"
#include "launch/launch.h"
#include "launch/memory_kills.h"
#include "launch/mount_watch.h"
#include "launch/relay.h"

namespace pagelend {

/// The Relay's parent, which stays until the job's last process has gone. It holds the job's
/// userfaultfds and adopts its orphans, so that it can kill them all before any of those closes.
///
/// It is a child of `pagelend run` in the same table of descriptors, so either keeps the
/// userfaultfds open if the other is killed. It has a session of its own, and blocks every signal.
class Keeper {
 public:
  /// Descriptors of `pagelend run`, which leaves them open until Kind::done.
  struct Links {
    /// Negative for a job without the agent, which does not depend on the daemon.
    int node;
    /// A socket to `pagelend run`, which stops writing after Kind::exited, and a pidfd of it.
    int run;
    int run_process;
    /// A signalfd for SIGCHLD, and SignalCopies::questions.
    int signals;
    int questions;
    /// The socket in which the node parks all the job's userfaultfds. It may be negative.
    int parked_files;
    job::Token token;
  };

  explicit Keeper(Links links) : links_(links) {}

  /// Call it in the new process. `start` starts the command. Its last message is Kind::done.
  [[noreturn]] void live(const std::function<Relay::Started()>& start);

 private:
  void follow_command();
  void tell_finish() const;
  void stay();
  void let_go_of_run();
  void wait(int milliseconds);
  void on_node();
  void hold(const job::Message& message, Fd userfault);
  void on_run();
  void on_signal();
  void heed_mounts();
  void on_run_killed();
  void await_anchor() const;
  void look_for_kills();
  void fail(const std::string& reason);
  void reap();
  void follow_relay(bool is_stopped);
  void continue_command_if_due();
  void refuse_faults();
  bool has_processes() const;

  Links links_;
  /// Until the job has its status.
  std::optional<MemoryKills> kills_{std::in_place};
  bool has_hunted_ = false;
  std::optional<MountWatch> mounts_;
  /// By the `process` and the `number` of Kind::hold.
  std::map<std::pair<uint64_t, uint64_t>, pager::BlockingUserfault> userfaults_;
  /// Each is zero once it has exited.
  Relay::Started started_;
  /// `pagelend run` has outlived the command, so it was not killed together with that.
  bool exit_seen_ = false;
  bool has_children_ = true;
  /// The command has been stopped along with the relay. It is due to go on once that has.
  bool has_stopped_command_ = false;
  Time continue_at_ = kNever;
  bool awaits_report_ = links_.node >= 0;
  /// What the node has been told of the command's end.
  std::optional<job::Message> finish_;
  std::string failure_;
};

}  // namespace pagelend
