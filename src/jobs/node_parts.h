#pragma once

#include <fcntl.h>

#include "ahead/run_ahead.h"
#include "core/base/slicer.h"
#include "core/cache.h"
#include "files/images/image_catalog.h"
#include "files/indexes/indexes.h"
#include "heap/limits/fixed_pages.h"
#include "heap/limits/rivals.h"
#include "heap/limits/table_budget.h"
#include "heap/linux/blocking_pool.h"
#include "heap/linux/shard_threads.h"
#include "heap/paging/counters.h"
#include "heap/unpaged/kernel_files.h"
#include "jobs/process_lanes.h"
#include "seal/opener.h"
#include "store/file_disk.h"
#include "store/patches.h"
#include "wire/shard_ports.h"

namespace pagelend::pager {

/// Owns what all jobs on a node share. Only the code that puts a job or a process together sees it,
/// and that hands each class the parts that it needs.
struct NodeParts {
  EventLoop& loop;
  Cache& cache;
  FileDisk& disk;
  SealOpener& seals;
  Fd device{open("/dev/userfaultfd", O_RDWR | O_CLOEXEC)};
  LaneSetting lanes = LaneSetting::for_node(cache.memory.limit() * kPageBytes);
  KernelFileUsers kernel_files;
  DescriptorBudget descriptors;
  BlockingPool blocking{loop, descriptors};
  Indexes indexes{blocking, descriptors, disk, seals};
  ImageCatalog images{loop,         blocking,       descriptors,
                      cache.memory, cache.resident, lanes.stripes.lanes > 0};
  Slicer slicer{loop.timers()};
  ShardThreads shard_threads{loop, cache.memory, cache.resident, lanes.is_forced, [this] {
                               const auto& open = cache.owner.borrowing().open_shard_link;
                               return open ? open() : nullptr;
                             }};
  /// Null on a node without a real network.
  ShardPorts* shard_ports = nullptr;
  TableBudget tables{cache.memory, cache.resident};
  Rivals rivals{loop.timers(), disk, cache.memory.limit()};
  ahead::ScoutPool scouts = ahead::ScoutPool(loop, cache.memory, cache.resident);
  PagerCounters counters;
  /// In bits a second.
  double link_speed = 10e9;
  Patches::Pool patches{[this](ptrdiff_t pages) { cache.resident.add_fixed(pages); }};
  /// Charged pages of processes that cannot evict at present.
  FixedPages parked_pages{cache.resident};
  /// Charged for children that are about to be forked.
  FixedPages fork_pages{cache.resident};
  /// Charged for memory that jobs have outside the pager.
  FixedPages unpaged_pages{cache.resident};
};

}  // namespace pagelend::pager
