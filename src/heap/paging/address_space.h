#pragma once

#include <map>
#include <set>

#include "heap/paging/kept_areas.h"
#include "heap/paging/residency.h"
#include "heap/paging/slots.h"

namespace pagelend::pager {

class Offers;

/// What one process has mapped, and where each page's content is. It follows the kernel's mappings
/// and makes no system call. Before a change, the caller recalls the agent's orders for every page
/// within a chunk's length of the range, and it makes a long change in slices.
class AddressSpace {
 public:
  /// All but `slicer` and `parked`, which is as in Residency, are the job's.
  AddressSpace(Slicer& slicer, Quota& quota, FixedPages& parked, TableBudget::Account& tables,
               Slots& slots, JobStatus& status);
  AddressSpace(const AddressSpace&) = delete;
  AddressSpace& operator=(const AddressSpace&) = delete;
  ~AddressSpace();

  const AreaMap& areas() const { return areas_; }
  /// Where stored pages were let go for an unmap that may have failed. Memory that is watched there
  /// and has no area may be what has survived, so it must not get zeros.
  const AreaMap& unconfirmed() const { return unconfirmed_; }
  PageTable& table() { return table_; }
  Residency& residency() { return residency_; }
  Slots& slots() { return slots_; }
  TableBudget::Account& tables() { return tables_; }
  size_t table_bytes() const { return table_bytes_; }
  /// It owns all that is kept of the address space, and counts once it has been given an owner.
  kept::Record<kept::Space>& record() { return record_; }

  /// Gives an area the file and the image that its record names. Throws std::runtime_error.
  using FindContent = std::function<void(const kept::Area&, Area&)>;
  /// Makes an empty address space what an earlier daemon's was. A page that was being installed
  /// counts as absent, and may not be. Throws std::runtime_error.
  void inherit(const kept::Found<kept::Space>& earlier, const FindContent& find_content);
  /// Follows once the sets have been taken over, which take all of their pages for evicted.
  void tell_sets_of_resident();

  /// Empty if the address is not paged, or the job has been ended for the size of its tables.
  PageRef page_at(uintptr_t address);
  /// Where a page is whose source is not zeros.
  Stored stored(PageRef page);
  /// The resident page is about to be written, so its stored copies are dead.
  void make_dirty(PageRef page);
  /// The process may have a half of this page, which is stored and not resident. Whoever keeps
  /// lines of it has been told.
  void mark_incomplete(PageRef page);
  /// The keys of those that have been marked since the last call.
  std::set<uint64_t> take_incomplete() { return std::exchange(incomplete_, {}); }

  /// As much of the range's start as can be walked at once. Not empty, unless the range is.
  Range first_slice(Range range) const;
  /// The same for work on each page of a file, even where it has no chunk.
  Range first_slice_of_pages(Range range) const;

  /// Replaces whatever is there with untouched pages.
  void map(const Area& area);
  void unmap(Range range);
  /// These add to `unconfirmed` and take from it. A new mapping, a move and a discard take too.
  void mark_unconfirmed(Range range);
  void forget_unconfirmed(Range range);
  /// The pages go to `to`, clear of `from`, which stays mapped and is untouched again. It can
  /// be repeated up to the call of `begin`, after which only the chunks' addresses change.
  void move(Range from, uintptr_t to, const std::function<void()>& begin = [] {});
  /// No chunk, and so no page, reaches across this address afterwards.
  void split_at(uintptr_t address);
  /// The pages are untouched again.
  void discard(Range range);
  /// `advice` is one of madvise's that concern fork.
  void set_fork_advice(Range range, int advice);
  /// Makes an empty address space a copy of `parent`, and parks it. Call it for each of the
  /// parent's slices in turn.
  void copy_from(AddressSpace& parent, Range slice);
  bool has_scratch_pages();
  /// A relative by fork has this dirty page too.
  void count_forked(PageRef page);

  /// What the process's shards may load, if it has any. They must rest during a change.
  Offers* offers = nullptr;
  /// What its threads have waited for pages, until the job takes that.
  Duration waited{};

 private:
  /// Whether the page there is to have a chunk of its own.
  bool is_sparse(const Area& area, uintptr_t address);
  using Adopt = void (Residency::*)(PageRef, Page::State);

  /// Every change to absent pages begins with one of these.
  void changing(Range range);
  void take_offers_back(Range range);
  void put(Area area);
  void inherit_chunk(const kept::Found<kept::Chunk>& earlier, uintptr_t origin);
  void take_over(PageRef page, Adopt adopt = &Residency::adopt);
  /// `all` is what is being cleared with it.
  void clear(PageRef page, Range all = {});
  void clear_and_erase(Range range, Range all = {});
  void share_chunk(AddressSpace& parent, const Chunk& model, const Chunk& copy);
  void unshare_chunk(const Chunk& chunk);
  void count_tables();
  bool has_room();

  TableBudget::Account& tables_;
  Slots& slots_;
  JobStatus& status_;
  kept::Record<kept::Space> record_{kept::kNobody, {}};
  AreaMap areas_;
  KeptAreas kept_areas_{record_.id()};
  AreaMap unconfirmed_;
  KeptAreas kept_unconfirmed_{record_.id()};
  /// What the table takes, and what we have told the job's account for it and the areas.
  size_t table_bytes_ = 0;
  size_t counted_bytes_ = 0;
  PageTable table_;
  Residency residency_;
  std::set<uint64_t> incomplete_;
  /// By their ids, the chunks that it has not been seen to change since a fork. All who have the
  /// same point to one count of its pages. That is only for the report, and is not kept.
  std::map<uint64_t, std::shared_ptr<ptrdiff_t>> shared_chunks_;
  std::shared_ptr<void> among_twins_;
};

}  // namespace pagelend::pager
