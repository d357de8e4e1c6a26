#pragma once

#include <vector>

#include "heap/jobs/kept_job.h"

namespace pagelend::holder {

/// Ends a job before the kernel lets a writer past the lease of a file that it has paged, while
/// no daemon does. Its status does not depend on this, but it is spared acting on old bytes.
class WaitingWriters {
 public:
  WaitingWriters() = default;
  /// The descriptors that the records name are this process's own, and stay open.
  explicit WaitingWriters(const kept::Estate& estate);

  static Duration interval();
  /// A writer that nobody has noted is taken to have waited since `last_look`, which is updated.
  /// Gives the time until it is to be called again.
  Duration look(Time& last_look);

 private:
  Duration interval_ = interval();
  std::vector<pager::KeptJob> jobs_;
};

}  // namespace pagelend::holder
