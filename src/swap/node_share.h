#pragma once

#include "admin/job_facts.h"
#include "admin/server.h"
#include "core/cache.h"
#include "store/file_disk.h"
#include "swap/page_cache.h"

namespace pagelend::swap {

/// All that the daemon does for kernel swap: it caches the device's pages, and charges the node for
/// the memory that the swap service says its jobs have.
class NodeShare {
 public:
  NodeShare(EventLoop& loop, Cache& cache, const FileDisk& disk, AdminServer& admin,
            const std::filesystem::path& run_dir);

  /// The lent pages of the device are divided among them by what each has swapped out.
  std::vector<JobFacts> jobs() const;

 private:
  void charge(size_t pages, size_t jobs);

  Memory& memory_;
  ResidentSet& resident_;
  PageCache pages_;
  size_t charged_ = 0;
  std::vector<JobFacts> jobs_;
  Timer lapse_;
};

}  // namespace pagelend::swap
