#pragma once

#include <set>
#include <string>

#include "agent/protocol.h"
#include "ahead/run_ahead.h"
#include "core/base/slicer.h"
#include "core/cache.h"
#include "pager/files/file_leases.h"
#include "pager/files/image_catalog.h"
#include "pager/limits/quota.h"
#include "pager/limits/table_budget.h"
#include "pager/linux/blocking_pool.h"
#include "pager/paging/counters.h"
#include "pager/paging/installer.h"
#include "pager/paging/slots.h"
#include "pager/paging/twins.h"
#include "pager/unpaged/kernel_files.h"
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
  size_t parked_pages = 0;
  /// Charged for children that are about to be forked.
  size_t fork_pages = 0;
  /// Charged for memory that jobs have outside the pager.
  size_t unpaged_pages = 0;

  /// Moves `mine`, a part of `total`, to `pages`. Such pages are charged, and are neither
  /// candidates for eviction nor on their way out, so others must go in their place.
  void set_fixed(size_t& total, size_t& mine, size_t pages) {
    if (pages == mine) return;
    cache.resident.add_fixed(static_cast<ptrdiff_t>(pages - mine));
    total += pages - std::exchange(mine, pages);
  }

  Timers& timers() const { return loop.timers(); }
  Time now() const { return loop.timers().now(); }
};

/// What all processes of a job share.
struct JobContext {
  /// Applies `count` to the job's counters and to the node's.
  template <class Count>
  void count(Count count) {
    count(counters);
    count(node.counters.paging);
  }

  /// Adds a line to the report, unless it is there already or there are too many.
  void note(std::string_view text) {
    constexpr size_t kMaxNotes = 24;
    constexpr size_t kMaxNoteBytes = 400;
    if (notes.size() < kMaxNotes) notes.emplace(text.substr(0, kMaxNoteBytes));
  }

  void add_touched(ptrdiff_t pages) {
    touched_pages += static_cast<size_t>(pages);
    peak_touched_pages = std::max(peak_touched_pages, touched_pages);
  }

  PagerContext& node;
  uid_t user;
  /// Ends the job with this message. Nothing is destroyed before the caller has returned.
  std::function<void(const std::string& reason)> fail;
  Quota quota;
  Scratch scratch;
  /// What the tables of its processes and files take.
  TableBudget::Account tables{node.tables, user, [this] { fail(kTooManyTables); }};
  Slots slots{*this, node.timers()};
  Twins twins{node.timers(), slots.patches(), tables, quota.limit()};
  PagingCounters counters;
  ahead::Counters run_ahead;
  job::LineUse line_use = job::LineUse::while_quicker;
  std::set<std::string> notes;
  /// Pages that would be resident with unlimited memory.
  size_t touched_pages = 0;
  size_t peak_touched_pages = 0;
  /// The most that one of its processes was seen to have outside the pager, its code included.
  size_t peak_unpaged_bytes = 0;
  /// Its part of PagerContext::unpaged_pages.
  size_t unpaged_pages = 0;
};

}  // namespace pagelend::pager
