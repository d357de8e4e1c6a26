#pragma once

#include <map>
#include <set>

#include "core/kept/record.h"
#include "heap/linux/blocking_calls.h"
#include "heap/linux/userfault.h"
#include "heap/unpaged/reservation.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// The memory that a process shares with its relatives by fork, while the kernel holds it. It is
/// reserved once for them all, and write-protected, so that a block can be charged to whoever
/// writes to it before the kernel copies any of it. No content depends on this, only the ledger.
class SharedBlocks {
  struct Family;
  struct Block;

 public:
  /// What a take-over has found so far in a job's processes, by the earlier daemon's names.
  struct Known {
    std::map<uint64_t, std::weak_ptr<Family>> families;
    std::map<uint64_t, std::weak_ptr<Block>> blocks;
  };

  /// `revoked` is called when the family's reservation is.
  SharedBlocks(Timers& timers, Quota& quota, Userfault userfault, kept::Id owner,
               std::function<void()> revoked);
  SharedBlocks(const SharedBlocks&) = delete;
  SharedBlocks& operator=(const SharedBlocks&) = delete;
  ~SharedBlocks() { clear(); }

  size_t pages() const { return pages_; }
  size_t family_size() const { return family_ ? family_->members.size() : 1; }
  /// Meanwhile nobody else may register the process's memory.
  bool is_protecting() const { return protecting_; }

  void inherit(const SharedBlocks& parent);
  /// Nothing is reserved until `reserve_inherited`, which gives up the blocks that do not fit.
  void inherit(const kept::Estate::Node& earlier, Known& known);
  void reserve_inherited();
  /// Protects the well filled blocks, and pays for them out of `own`, which outlives this.
  void protect(BlockingCalls blocking, const ProcessHandle& process, Reservation& own,
               std::function<void()> done);
  /// A thread waits to write here. False if `own` cannot grow for that, and it still waits.
  bool unshare(uintptr_t address, Reservation& own);
  /// Passes the blocks in the range to `own`. False if that cannot grow by all of them.
  bool make_own(Range range, Reservation& own);
  bool holds(uintptr_t address) const;
  /// The pager has charged all below this address to the process, so the blocks there are given
  /// up. So is the one at the address if nobody else has it, whose pages pass to `own`.
  void give_up_to(uintptr_t address, Reservation& own);
  /// The range has been unmapped, moved or emptied. False if nothing was shared there.
  bool forget(Range range);
  void clear();

 private:
  struct Family {
    Family(Timers& timers, Quota& quota);
    Reservation reservation;
    std::set<SharedBlocks*> members;
  };
  struct Block {
    Block(Family& family, Range range, size_t pages) : family(family), range(range), pages(pages) {}
    Block(const Block&) = delete;
    Block& operator=(const Block&) = delete;
    ~Block() { family.reservation.shrink(pages); }
    Family& family;
    Range range;
    /// Its part of the family's reservation.
    size_t pages;
  };
  struct Share {
    std::shared_ptr<Block> block;
    kept::Record<kept::SharedBlock> record;
  };
  /// By the end of their range.
  using Shares = std::map<uintptr_t, Share>;

  void join(std::shared_ptr<Family> family);
  void add(std::shared_ptr<Block> block, size_t pages, size_t unwritten);
  Shares::iterator erase(Shares::iterator share);
  bool is_worth_keeping(const Share& share) const;

  Timers& timers_;
  Quota& quota_;
  Userfault userfault_;
  kept::Id owner_;
  std::function<void()> revoked_;
  std::shared_ptr<Family> family_;
  Shares blocks_;
  /// The last pages that it has written in a row.
  Range walked_;
  size_t pages_ = 0;
  bool protecting_ = false;
  /// What has been emptied while protecting.
  Range spoilt_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
