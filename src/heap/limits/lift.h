#pragma once

#include <atomic>

#include "heap/limits/changed_cgroups.h"
#include "os/machine_memory.h"
#include "os/workers.h"

namespace pagelend::pager {

/// Keeps the limit of a cgroup of v1 above its owner's, by what its jobs could evict. So the kernel
/// kills nobody while they make room. The node goes on steering to the owner's limit, and
/// ChangedCgroups puts that back. It needs root.
class Lift {
 public:
  /// Lowering a limit waits for the kernel to drop cached files, so `writer` does it.
  Lift(MemoryCgroup cgroup, Workers& writer, ChangedCgroups changed)
      : cgroup_(std::move(cgroup)), writer_(writer), changed_(std::move(changed)) {}

  /// Takes the owner's limit, what the kernel cannot reclaim, and the part of that which can be
  /// evicted. False if the cgroup stays over that limit, so that its jobs must end. The time in
  /// which one `awaits_disk` does not count, since that wait has its own limit. Nor does the time
  /// for which one is frozen.
  bool update(uint64_t limit, uint64_t used, uint64_t evictable, bool awaits_disk);

 private:
  MemoryCgroup cgroup_;
  Workers& writer_;
  ChangedCgroups changed_;
  uint64_t extra_ = 0;
  /// While it is over: the least that was used and could be evicted, and the updates since then.
  uint64_t least_used_ = UINT64_MAX;
  uint64_t least_evictable_ = UINT64_MAX;
  size_t idle_updates_ = 0;
  std::shared_ptr<std::atomic<bool>> is_writing_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace pagelend::pager
