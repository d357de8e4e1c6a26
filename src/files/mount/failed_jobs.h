#pragma once

#include <sys/types.h>

#include <mutex>
#include <set>
#include <string_view>

#include "core/base/types.h"

namespace pagelend::mount {

/// Programs take an error for the end of a file. So call this before that thread is given one. If
/// the thread belongs to a job, it has the job ended, and waits until the thread has been killed.
void end_job_of(pid_t thread, std::string_view reason);

/// Whether a fatal signal waits for it.
bool is_killed(pid_t thread);

/// Lets the jobs that use a mount see its death. Any thread may use it.
class UsingJobs {
 public:
  /// `pipe` is the reading end of the pipe of os/notice.h.
  UsingJobs(int pipe, int connection) : pipe_(pipe), connection_(connection) {}

  /// Call it before the thread gets an answer. It need not belong to a job.
  void add(pid_t thread);

 private:
  int pipe_;
  int connection_;
  std::mutex mutex_;
  /// They have been added lately. No thread's id is used again so soon.
  std::set<pid_t> recent_;
  Time forget_at_{};
};

}  // namespace pagelend::mount
