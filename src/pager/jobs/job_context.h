#pragma once

#include "agent/protocol.h"
#include "ahead/run_ahead.h"
#include "core/base/slicer.h"
#include "core/cache.h"
#include "pager/files/file_leases.h"
#include "pager/files/image_catalog.h"
#include "pager/files/imports.h"
#include "pager/limits/fixed_pages.h"
#include "pager/limits/quota.h"
#include "pager/limits/table_budget.h"
#include "pager/linux/blocking_pool.h"
#include "pager/linux/installer.h"
#include "pager/paging/address_space.h"
#include "pager/paging/counters.h"
#include "pager/paging/job_status.h"
#include "pager/paging/slots.h"
#include "pager/paging/twins.h"
#include "pager/unpaged/kernel_files.h"
#include "pager/unpaged/unpaged_charges.h"
#include "seal/opener.h"
#include "store/compressed/tier.h"
#include "store/file_disk.h"
#include "store/scratch.h"

namespace pagelend::pager {

inline constexpr const char* kTooManyTables =
    "jobs have touched more memory, or in more places, than a node of this size can track, and it "
    "was the largest of the user who had most";

/// What all jobs on a node share.
struct PagerContext {
  EventLoop& loop;
  Cache& cache;
  FileDisk& disk;
  SealOpener& seals;
  FileLeases leases = FileLeases(loop);
  KernelFileUsers kernel_files;
  DescriptorBudget descriptors;
  BlockingPool blocking{loop, descriptors};
  ImageCatalog images{loop, blocking, descriptors, cache.memory, cache.resident};
  Slicer slicer{loop.timers()};
  Installer installer{loop.workers(), cache.memory.limit()};
  TableBudget tables{cache.memory, cache.resident};
  ahead::ScoutPool scouts = ahead::ScoutPool(loop, cache.memory, cache.resident);
  PagerCounters counters;
  CompressedTier compressed{
      loop.timers(),
      cache.memory,
      cache.owner,
      {.fetched = [this] { return counters.paging.remote + counters.paging.disk; },
       .grew = [this](ptrdiff_t pages) { cache.resident.add_fixed(pages); }}};
  Patches::Pool patches{[this](ptrdiff_t pages) { cache.resident.add_fixed(pages); }};
  /// Charged pages of processes that cannot evict at present.
  FixedPages parked_pages{cache.resident};
  /// Charged for children that are about to be forked.
  FixedPages fork_pages{cache.resident};
  /// Charged for memory that jobs have outside the pager.
  FixedPages unpaged_pages{cache.resident};

  Timers& timers() const { return loop.timers(); }
  Time now() const { return loop.timers().now(); }
};

/// What all processes of a job share.
struct JobContext {
  template <class Count>
  void count(Count count) {
    status.count(count);
  }
  void note(std::string_view text) { status.note(text); }
  void add_touched(ptrdiff_t pages) { status.add_touched(pages); }
  void fail(const std::string& reason) const { status.fail(reason); }

  std::unique_ptr<AddressSpace> make_space() {
    return std::make_unique<AddressSpace>(node.slicer, quota, node.parked_pages, tables, slots,
                                          status);
  }

  PagerContext& node;
  uid_t user;
  BlockingCalls blocking{node.blocking, user};
  FileAccess files{blocking, node.descriptors, node.leases, node.disk, node.seals};
  JobStatus status;
  Quota quota;
  Scratch scratch;
  /// What the tables of its processes and files take.
  TableBudget::Account tables{node.tables, user, [this] { fail(kTooManyTables); }};
  Patches patches{node.cache.memory, scratch, node.patches};
  Imports imports{node.timers(), node.cache.memory, files, scratch, tables, status};
  Twins twins{node.timers(), patches, tables, quota.limit()};
  Slots slots{scratch, patches, twins, &imports};
  ahead::Counters run_ahead;
  job::LineUse line_use = job::LineUse::while_quicker;
  UnpagedCharges unpaged{quota, node.unpaged_pages, node.cache.memory.limit()};
};

}  // namespace pagelend::pager
