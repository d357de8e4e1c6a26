#pragma once

#include "core/base/slicer.h"
#include "heap/limits/fixed_pages.h"
#include "heap/limits/quota.h"
#include "heap/limits/table_budget.h"
#include "heap/paging/job_status.h"
#include "heap/paging/page_observer.h"
#include "heap/paging/page_table.h"

namespace pagelend::pager {

/// A process's resident pages, as the node's ledger and replacement policy see them.
///
/// A process that cannot evict is parked: a stopped one, or a forked one that has no agent yet. Its
/// pages are then no candidates, and hold at most half of the node's memory, so other jobs go on.
class Residency : private Residence {
 public:
  using Arrival = ResidentSet::Arrival;

  /// `parked` counts the charged pages of all the node's parked processes.
  Residency(Slicer& slicer, Quota& quota, FixedPages& parked, const TableBudget& tables,
            JobStatus& status, PageTable& table);
  ~Residency() override;

  size_t size() const { return size_; }
  /// Resident pages of images that another process is charged for. They are not part of `size`.
  size_t shared() const { return shared_; }
  /// The process's part of the job's touched pages.
  const Tally& touched() const { return touched_; }
  void add_touched(ptrdiff_t pages) {
    touched_.add(pages);
    status_.add_touched(pages);
  }
  size_t leaving() const { return leaving_; }
  bool parked() const { return parked_; }
  size_t parked_on_node() const { return node_parked_.total(); }
  /// Some of its resident pages are not charged.
  bool has_uncharged() const { return uncharged_ > 0; }
  size_t uncharged() const { return uncharged_; }
  /// False once a parked process has taken all that it may.
  bool may_grow() const { return !parked_ || size_ < parked_limit_; }
  void let_grow_by(size_t pages) { parked_limit_ = size_ + pages; }
  /// Call it at intervals while it is parked. True once the node has found no room between many
  /// calls, with most of its memory parked, and much of that in this job.
  bool starves_node();

  /// Makes an absent page resident, spending one page of `charge`.
  void arrive(PageRef page, Page::State state, Arrival arrival, Charge& charge);
  /// The same for a page that is in memory already. While parked, it costs nothing.
  void adopt(PageRef page, Page::State state);
  /// The same for one that an earlier daemon had, perhaps as an excess.
  void inherit(PageRef page, Page::State state);
  /// The same for the second half of a page that has been cut in two, which takes no more memory
  /// than before. It gets its charge from `charge_halves`, or else from the next page to leave.
  void adopt_half(PageRef page, Page::State state);
  void charge_halves();
  size_t unpaid_halves() const { return unpaid_halves_; }
  /// As `adopt`, for a page of an image, which the process does not become the payer of.
  void share(PageRef page);
  /// It becomes the payer of such a page after all.
  void pay_for(PageRef page, Arrival arrival, Charge& charge);
  void touch(PageRef page);
  /// The page is about to be used, so it stays, once it is here. The agent has no order for it.
  void foresee(PageRef page);
  /// Makes it absent, and gives the time since its last use.
  Age leave(PageRef page);
  /// Chooses it for eviction, and passes it to `on_victim`.
  void choose(PageRef page);
  /// It was chosen, and stays.
  void keep(PageRef page);

  void park();
  /// It gets no further page, and stays charged for all that it has.
  void park_for_disk();
  bool awaits_disk() const { return awaits_disk_; }
  /// For a forked child, whose pages are not charged yet. Charges this many at once, and the rest
  /// as room is made, whether or not it is parked meanwhile. It keeps `pause` until then, or until
  /// it has waited in vain for a while and is parked.
  void charge_inherited(size_t at_once, std::shared_ptr<void> pause);
  /// Pages that were left uncharged because it was parked are charged at once, as an excess.
  void unpark();

  /// It may be null.
  PageObserver* observer = nullptr;
  PresenceObserver* presence = nullptr;
  std::function<void(PageRef)> on_victim;
  /// It may be empty, and must change nothing.
  std::function<void(PageRef)> on_arrival;
  /// The same, as a page is made absent.
  std::function<void(PageRef)> on_leave;
  /// Whether a page would be pushed. For a dirty one, that is a guess.
  std::function<bool(PageRef)> needs_push;

 private:
  PageUse* use_of(uint64_t key) override;
  void evict(std::span<const uint64_t> keys) override;
  Runs runs_at(uint64_t key) override;
  Cost cost_of(uint64_t key) override;
  void list(PageRef page, Arrival arrival);
  void unlist(PageRef page);
  bool settled() const { return listed_ == (parked_ ? 0 : size_); }
  void settle();
  void charge_rest();
  void end_pauses();
  void count_parked();
  void learn_from_return(PageRef page, Arrival arrival);

  Quota& quota_;
  FixedPages& node_parked_;
  const TableBudget& tables_;
  JobStatus& status_;
  Tenant& set_;
  PageTable& table_;
  ResidentSet::ResidenceId id_;
  size_t size_ = 0;
  size_t shared_ = 0;
  Tally touched_;
  /// Those in the node's set. Parking and unparking move them a slice at a time, from `hand_` on.
  size_t listed_ = 0;
  uintptr_t hand_ = 0;
  size_t leaving_ = 0;
  bool parked_ = false;
  bool awaits_disk_ = false;
  size_t parked_limit_ = 0;
  /// Resident pages that are not charged.
  size_t uncharged_ = 0;
  /// Those of them that it has inherited, and for which room is being made.
  size_t owed_ = 0;
  /// They are not among the uncharged, and a parked process has none.
  size_t unpaid_halves_ = 0;
  /// Our part of `node_parked_`.
  size_t counted_parked_ = 0;
  size_t counted_parked_size_ = 0;
  /// Since when the node had waited at the last such call, and how many have seen the same.
  Time awaited_since_ = kNever;
  size_t starved_looks_ = 0;
  /// The share of recent returns that were waited for just after their eviction.
  double regrets_ = 0;
  std::vector<std::shared_ptr<void>> pauses_;
  SlicedTask settle_;
  Timer charge_rest_;
  Timer end_pauses_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
