#pragma once

#include <filesystem>

#include "core/kept/heap.h"
#include "os/fd.h"

namespace pagelend::holder {

/// Starts the process that keeps a daemon's jobs alive when the daemon has gone, and makes the
/// kept::Heap for it.
///
/// That process has the same table of descriptors, so none closes when the daemon dies, not even
/// one that the kernel has only just made. It then closes all that no record names, and hands the
/// rest to the next daemon. If none comes in time it exits, and the jobs end as they would have
/// without it.
class Holder {
 public:
  /// Make it on the main thread, before any record. `run_lock` is the descriptor by which the
  /// daemon has claimed `run_dir`. Throws std::system_error.
  Holder(const std::filesystem::path& run_dir, int run_lock, Duration wait);
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;
  /// Ends the process.
  ~Holder();

  /// From now on the next daemon inherits from this one, and no longer from the one before.
  void take_office() const;
  /// It becomes readable if the process is killed.
  int process() const { return process_.get(); }
  /// It is alive, and has shown that it can do its work.
  bool is_ready() const;
  /// It waits for a lock that another thread had when it was cloned, and will never be ready.
  bool is_stuck() const;
  /// Starts a process in the place of one that is dead or stuck. Throws std::system_error.
  void start();

 private:
  void reap();
  [[noreturn]] void live(pid_t daemon) const;
  void hold(pid_t daemon) const;
  bool is_in_office() const;
  bool hand_over(int socket, std::span<const int> descriptors) const;

  std::filesystem::path path_;
  std::filesystem::path first_path_;
  Fd records_;
  Fd frames_;
  Fd listener_;
  /// Of the socket's file.
  ino_t inode_ = 0;
  int run_lock_;
  Duration wait_;
  /// A pidfd.
  Fd daemon_;
  Fd process_;
  pid_t pid_ = 0;
  /// An eventfd, which the process makes readable.
  Fd ready_;
  kept::Heap heap_{records_.get(), frames_.get()};
};

}  // namespace pagelend::holder
