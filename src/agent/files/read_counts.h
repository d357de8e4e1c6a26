#pragma once

// The kernel counts the bytes that a process reads, whichever code asks for them. The agent counts
// those that it has seen. If the two part, a read has gone past the hooks, and no search of the
// program's code is needed to know it. See journal/decisions/kernel-counts-unseen-reads.md.

#include <sys/wait.h>

#include <optional>

#include "abi/system_call.h"

namespace pagelend::agent {

/// Call it before the process can read an index. It takes a descriptor in the program's table if
/// `may_open`.
void start_counting_reads(bool may_open);
/// For a forked child, whose count in the kernel starts at zero. It does nothing in the parent.
void count_childs_reads();
inline bool counts_reads() { return counting_process != 0; }
/// Since the counting started. It is also true if the kernel's count cannot be had.
bool has_read_unseen();

/// For what a read or copy by the C library has given.
inline long as_seen(long count) {
  if (count > 0 && counts_reads()) count_as_seen(count);
  return count;
}

/// The kernel has read the start of a file that it could not execute.
void count_failed_exec(int folder, const char* path, int flags);
/// For the C library's own waits, as in `system` and `pclose`. Call it with one thread.
void follow_libcs_waits();

/// The kernel adds a child's count to its parent's as it is reaped, so do that while this lasts.
class Reaping {
 public:
  /// For a call that would wait as `waitid` does with these. The waiting is done here.
  Reaping(idtype_t kind, id_t id, int options);
  /// The same for `waitpid`.
  Reaping(pid_t child, int options);
  /// For a call that waits by itself. Beside other threads it does nothing.
  Reaping();
  Reaping(const Reaping&) = delete;
  Reaping& operator=(const Reaping&) = delete;
  ~Reaping();

  /// What the call gives, if it must not be made.
  std::optional<int> result() const { return result_; }

 private:
  void begin();

  std::optional<int> result_;
  bool has_no_child_yet_ = false;
  std::optional<uint64_t> before_;
};

}  // namespace pagelend::agent
