#pragma once

#include <atomic>

#include "core/base/types.h"
#include "heap/limits/changed_cgroups.h"
#include "os/machine_memory.h"
#include "os/workers.h"

namespace pagelend::pager {

/// Keeps a cgroup's memory.high a little below its hard limit. The kernel then slows down whatever
/// grows there until the jobs have made room, where it would have killed one. It needs root and
/// cgroup v2.
class Brake {
 public:
  /// Lowering memory.high waits for the kernel to drop cached files, so `writer` does it.
  Brake(MemoryCgroup cgroup, Workers& writer, ChangedCgroups changed);
  Brake(const Brake&) = delete;
  Brake& operator=(const Brake&) = delete;
  ~Brake();

  /// Takes the cgroup's limit, what it cannot reclaim and the pages that its jobs hold. Gives the
  /// limit that they are to keep within.
  uint64_t update(Time now, uint64_t limit, uint64_t used, size_t held);

 private:
  struct Shared {
    std::atomic<bool> writing = false;
    std::atomic<bool> released = false;
  };

  void put(std::optional<uint64_t> bytes);

  MemoryCgroup cgroup_;
  Workers& writer_;
  ChangedCgroups changed_;
  Override high_;
  /// While the brake acts: the least that the jobs have held, and when they came down to that.
  size_t least_held_ = SIZE_MAX;
  Time gave_at_{};
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace pagelend::pager
