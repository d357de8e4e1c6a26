#pragma once

#include <tsl/robin_map.h>

#include "core/base/packed_numbers.h"
#include "core/owner/charged_locators.h"
#include "core/owner/fetches.h"
#include "core/owner/kept_copies.h"

namespace pagelend {

/// A private set's part of the directory: which lender has which version of each page. Only the
/// version that it names is ever accepted. It also keeps the set's leases.
///
/// A version is the daemon's generation, the era of the page's block, and the page's pushes in that
/// era. No era is given twice, so no page of any set gets a version twice.
class LentCopies {
 public:
  LentCopies(Borrowing& borrowing, const SetId& set, kept::Eras& eras,
             const kept::Place& place = {});
  LentCopies(const LentCopies&) = delete;
  LentCopies& operator=(const LentCopies&) = delete;
  /// Ends the leases.
  ~LentCopies();

  /// The copy, unless there is none or its lender is lost.
  std::optional<Fetches::Copy> usable(PageIndex index) const;
  /// The same, even if its lender is lost.
  std::optional<Fetches::Copy> recorded(PageIndex index) const;
  bool is_at(PageIndex index, const Peer& lender) const;
  std::optional<Peer> lender_of_run(PageIndex index) const;
  /// The pages of the run whose copy is recorded, but not usable.
  RunMask lost_in(uint32_t run) const;
  size_t size() const { return size_; }
  /// Those whose lender is not lost.
  size_t count_usable() const;
  /// Those too whose lender is lost, but still a member. It also adds them to `by_lender`.
  size_t count_held(std::map<Address, size_t>* by_lender = nullptr) const;
  /// Without those that have been written off.
  size_t count_claimed() const;
  /// Gives up about this many of the copies whose room the plan could give to another job: all
  /// that one lender after another has.
  void make_way(size_t pages);
  /// For the next daemon.
  void keep_rank(Rank rank) { kept_.keep_rank(rank); }
  /// How many copies are recorded at the lender.
  size_t count_at(const Peer& lender) const;
  /// Whether any copy is recorded at it, be it written off or an orphan.
  bool names(const Peer& lender) const;

  /// As in PageSet. No copy is at `end` or beyond.
  std::shared_ptr<Locators> locators(PageCipher& cipher, size_t end);

  /// For a push to that lender. The page's present copy is given up.
  uint64_t next_version(PageIndex index, const Peer& lender);
  /// The lender has taken that version, which `next_version` gave.
  void record(PageIndex index, const Peer& lender, uint64_t version);
  /// Forgets the copy, which its lender no longer has.
  void erase(PageIndex index);
  /// Its lender no longer has the copy, but a mirror may. It stays recorded, and is not usable.
  void orphan(PageIndex index);
  /// Whether the recorded copy's lender is known not to have it.
  bool is_orphan(PageIndex index) const { return rows_[row_of(index)].written_off; }
  /// The lender and version of a copy that is no orphan, by one look-up, or else null.
  std::pair<const Peer*, uint64_t> at_lender(PageIndex index) const;
  /// Forgets the copy and tells its lender.
  void release(PageIndex index);
  /// Gives up every copy, and tells the lenders.
  void release_all();
  /// The lender has none of the copies that are recorded at it.
  void write_off(const Peer& lender);

  /// The page's lender has served it, which extends the lease, and has `hosted` pages of the set.
  void served(PageIndex index, size_t hosted);
  /// Spares the lenders that have served since `lately` and had no page too many. `in_flight` more
  /// pages than are recorded may be at any lender.
  void renew_leases(size_t in_flight, Time lately, bool asleep);

 private:
  using RowId = uint16_t;
  struct Block {
    static constexpr PageIndex kPages = 1024;

    uint64_t version(PageIndex index) const {
      return generations[index % kPages] << kGenerationShift | era << 16U | pushes[index % kPages];
    }

    uint64_t era = 0;
    PackedNumbers<kPages> pushes;
    PackedNumbers<kPages> generations;
    /// Zero if there is no copy.
    PackedNumbers<kPages> rows;
  };
  struct Row {
    Peer lender;
    uint32_t pages = 0;
    bool written_off = false;
    Time in_order = Time::min();
  };

  const Block& block_of(PageIndex index) const { return blocks_.at(index / Block::kPages); }
  void set_row(PageIndex index, RowId id) {
    blocks_.at(index / Block::kPages).rows.set(index % Block::kPages, id);
  }
  RowId row_of(PageIndex index) const {
    const auto block = blocks_.find(index / Block::kPages);
    if (block == blocks_.end()) return 0;
    return static_cast<RowId>(block->second.rows[index % Block::kPages]);
  }
  /// The lender's row among `ids`, which is added if need be. Zero if there are too many.
  RowId row_for(const Peer& lender, std::map<Peer, RowId>& ids);
  bool lost(const Row& row) const;
  void publish(PageIndex index);
  void withdraw_at(const Peer& lender);

  Borrowing& borrowing_;
  SetId set_;
  kept::Eras& eras_;
  KeptCopies kept_;
  tsl::robin_map<PageIndex, Block, Hash> blocks_;
  std::vector<Row> rows_{1};
  std::vector<RowId> free_rows_;
  /// Rows that are not written off. One that has no pages left is dropped at the next renewal.
  std::map<Peer, RowId> ids_;
  /// For each lender, a written-off row that has its orphans.
  std::map<Peer, RowId> orphan_ids_;
  size_t size_ = 0;
  ChargedLocators locators_{borrowing_.context.timers, borrowing_.memory};
};

}  // namespace pagelend
