#pragma once

#include <map>
#include <set>

#include "heap/linux/blocking_calls.h"
#include "heap/linux/userfault.h"
#include "heap/unpaged/reservation.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// The memory that a process shares with its relatives by fork, while the kernel holds it. It is
/// reserved once for them all, and write-protected, so that a block can be charged to whoever
/// writes to it before the kernel copies any of it. No content depends on this, only the ledger.
class SharedBlocks {
 public:
  /// `revoked` is called when the family's reservation is.
  SharedBlocks(Timers& timers, Quota& quota, Userfault userfault, std::function<void()> revoked);
  SharedBlocks(const SharedBlocks&) = delete;
  SharedBlocks& operator=(const SharedBlocks&) = delete;
  ~SharedBlocks() { clear(); }

  size_t pages() const { return pages_; }
  /// Meanwhile nobody else may register the process's memory.
  bool is_protecting() const { return protecting_; }

  void inherit(const SharedBlocks& parent);
  /// Protects the large, well filled mappings, and pays for them out of `own`, which outlives this.
  void protect(BlockingCalls blocking, const ProcessHandle& process, Reservation& own,
               std::function<void()> done);
  /// A thread waits to write here. False if `own` cannot grow by the block, and it still waits.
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
    Block(Family& family, size_t pages) : family(family), pages(pages) {}
    Block(const Block&) = delete;
    Block& operator=(const Block&) = delete;
    ~Block() { family.reservation.shrink(pages); }
    Family& family;
    size_t pages;
  };

  void join(std::shared_ptr<Family> family);

  Timers& timers_;
  Quota& quota_;
  Userfault userfault_;
  std::function<void()> revoked_;
  std::shared_ptr<Family> family_;
  /// By their address, which is a multiple of their size.
  std::map<uintptr_t, std::shared_ptr<Block>> blocks_;
  size_t pages_ = 0;
  bool protecting_ = false;
  /// What has been emptied while protecting.
  Range spoilt_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
