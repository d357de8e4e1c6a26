#pragma once

#include "heap/linux/userfault.h"
#include "heap/paging/kept_areas.h"
#include "heap/unpaged/reservation.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// The parts of a process's large mappings that it has not touched yet, while the kernel holds its
/// memory. They need no reservation, since they are watched. The first touch of a block reserves
/// it, and leaves it to the kernel from then on. No content depends on this, only the ledger.
class UntouchedBlocks {
 public:
  UntouchedBlocks(Userfault userfault, size_t block_pages, kept::Id owner)
      : userfault_(std::move(userfault)), block_bytes_(block_pages * kPageBytes), kept_(owner) {}

  size_t bytes() const { return bytes_; }
  bool holds(uintptr_t address) const { return ranges_.find(address) != nullptr; }
  /// Of an address that it holds.
  Range around(uintptr_t address) const { return ranges_.find(address)->range; }
  bool overlaps(Range range) const { return !ranges_.within(range).empty(); }

  void inherit(const UntouchedBlocks& parent);
  void inherit(const kept::Estate::Node& earlier);
  /// The long runs of writable memory that have no page and are not watched. It may block.
  static std::vector<Range> find_in(const ProcessHandle& process);
  /// Pages that the range has already go uncharged until their block is opened. False if it must be
  /// reserved as a whole.
  bool add(Range mapping);
  /// A block that is `doubled` is about as large as what is open right below it.
  enum class Size : uint8_t { small, doubled, large };
  /// Opens a block around the address. False if `own` cannot grow by it. What a stall has kept
  /// closed is still held afterwards.
  bool touch(uintptr_t address, Size size, Reservation& own);
  /// The same for just this range.
  bool open(Range range, Reservation& own);
  /// The range has been unmapped or moved.
  void forget(Range range);
  /// Opens all without a reservation, but for what has come to be `paged`. False if it is to be
  /// repeated after a stall.
  bool open_all(const AreaMap& paged);

 private:
  void put(Range range);
  size_t block_at(uintptr_t address, Size size) const;

  Userfault userfault_;
  /// Of a large block. It is zero if the job is too small for blocks.
  size_t block_bytes_;
  AreaMap ranges_;
  KeptAreas kept_;
  size_t bytes_ = 0;
};

}  // namespace pagelend::pager
