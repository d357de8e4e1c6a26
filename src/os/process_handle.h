#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "os/processes.h"

namespace pagelend {

/// One process and its user. A bare pid is not enough, since it can pass to another process, and
/// the process can run a program that has more rights than its user. Copies are of the same
/// process, and any thread may use them.
class ProcessHandle {
 public:
  enum class Life : uint8_t {
    alive,
    /// It is exiting or running another program, so what /proc shows of it proves nothing.
    dying,
    gone,
  };

  /// It has gone.
  ProcessHandle() = default;
  ProcessHandle(Fd pidfd, pid_t pid, uid_t user)
      : shared_(std::make_shared<Shared>(std::move(pidfd))), pid_(pid), user_(user) {}
  /// Whoever has connected the socket, however long ago. Throws std::system_error.
  static ProcessHandle peer_of(int socket);
  /// The kernel names a peer by its effective user, which may be one that it has taken on for a
  /// while. So it passes to `user`, if that has started its program and has not given it up.
  void pass_to(uid_t user);

  /// Whatever is learnt by it counts only if the process has not gone afterwards.
  pid_t pid() const { return pid_; }
  uid_t user() const { return user_; }
  /// A copy of one of its descriptors, or none.
  Fd descriptor(int number) const;
  int fd() const { return shared_ ? shared_->pidfd.get() : -1; }

  /// Names a thread that ends only with the process or its program, by the id that it knows itself
  /// by. From then on the process is dying as soon as that thread is.
  void set_agent_thread(pid_t own_id) const;
  /// Zero if there is none.
  pid_t agent_thread() const { return shared_ ? shared_->agent_thread.load() : 0; }

  /// These two never wait. Another user's process is spared.
  Life life() const;
  void kill() const;
  bool is_alive() const { return life() == Life::alive; }

  /// As `waitpid` gives it. Nothing if the process still has memory, or has been reaped before
  /// Linux 6.15. It can wait for a process that is in exec.
  std::optional<int> exit_status() const;

  /// Calls `read` with a thread whose files in /proc show the process's memory. Gives its result if
  /// the process was alive until the end, and otherwise an empty one.
  template <class Read>
  auto look(Read read) const -> decltype(read(pid_t{})) {
    for (pid_t thread = live_thread(); thread != 0; thread = live_thread()) {
      auto seen = read(thread);
      if (has_memory(thread) && !has_gone()) return seen;
      if (!is_alive()) break;
    }
    return {};
  }
  /// The same for what only the process's user may see. It waits while the process is in exec.
  template <class Read>
  auto look_inside(Read read) const {
    return look([&](pid_t thread) -> decltype(read(thread)) {
      if (!may_enter(thread)) return {};
      auto seen = read(thread);
      if (!may_enter(thread)) return {};
      return seen;
    });
  }
  /// A file of its folder in /proc, such as "mem", or none.
  Fd open(const char* name, int flags) const;
  /// Whether the user may signal the thread.
  bool is_users(pid_t thread) const;
  /// Whether the thread runs a program that the user has started, with no more than their rights.
  bool may_enter(pid_t thread) const;

 private:
  struct Shared {
    explicit Shared(Fd fd) : pidfd(std::move(fd)) {}

    Fd pidfd;
    std::atomic<pid_t> agent_thread = 0;
  };

  bool has_gone() const;
  bool has_memory(pid_t thread) const;
  pid_t live_thread() const;

  std::shared_ptr<Shared> shared_;
  pid_t pid_ = 0;
  uid_t user_ = 0;
};

}  // namespace pagelend
