#pragma once

#include <span>

#include "agent/evicting/kernel_users.h"
#include "agent/evicting/page_map.h"

namespace pagelend::agent {

/// One of the kernel's pages that is being evicted.
struct Victim {
  enum class Fate : uint8_t {
    untried,
    busy,       ///< The kernel had an event for the node. A later order may succeed.
    stays,      ///< It is pinned, locked or without access.
    unmatched,  ///< Its protection is not that of the staging area.
    missing,
    staged,
    gone,
    put_back,
  };

  Range range() const { return {address, address + kOsPageBytes}; }
  /// Where the node expects its bytes.
  std::byte* copy() const;

  job::Order* order;
  uintptr_t address;
  std::byte* staged = nullptr;
  Fate fate = Fate::untried;
  /// Its mapping's, once it has been found `unmatched`.
  uint8_t protection = 0;
  /// Of a read-only one, as it was put back.
  uint64_t digest = 0;
};

/// The memory that pages are moved to on their way out. The agent's thread only.
///
/// A move is refused for a page that is pinned, but not for one to which the kernel has a plain
/// reference, as a pipe or a direct read from NFS has. So a staged page counts as gone only when
/// the kernel has shown that it has none.
///
/// Whoever reads an empty place here may leave a page of zeros in it, which must never pass for a
/// victim. So the kernel may free a victim only while `guard` watches the area. That userfaultfd
/// lets no page in, and tells the node of no advice. The node fills nothing during a batch.
class Staging {
 public:
  Staging(int userfaultfd, int guard);

  /// Comes before the first `take` of a batch, and divides the area among its kinds of victims.
  void begin(std::span<const Victim> victims);
  /// Whether one move can take `later` with `earlier`.
  static bool are_neighbours(const Victim& earlier, const Victim& later);
  /// Gives how many of the neighbours are now `staged`, or a negative errno if none is. It waits
  /// for no fault.
  long take(std::span<Victim> run);
  /// Makes the `staged` victims `gone`, and copies those whose bytes are wanted. One that the
  /// kernel still refers to stays `staged`.
  void release(std::span<Victim> victims);
  /// Moves a `staged` victim to where it came from, writable. Gives 0 or a negative errno.
  long put_back(const Victim& victim) const;
  /// The same, if a raw call has locked that memory since.
  long put_back_to_locked(const Victim& victim) const;
  /// Ends the calls of other programs that wait for an empty place, and gives them a moment.
  void turn_readers_away() const;
  /// Drops whatever is left.
  void clear();
  const PageMap& page_map() const { return page_map_; }

  /// The kernel moves pages only between mappings of the same protection and key. A `key` of -1
  /// leaves the key as it is.
  bool protect(int protection, int key) const;

 private:
  enum Zone : uint8_t { kDirty, kClean, kOfFiles, kZones };

  static Zone zone_of(const Victim& victim);
  Range used(Zone zone) const;
  /// Maps the swapped pages that are still in memory, and the others too if `from_device`.
  void swap_in(Range range, bool from_device) const;
  void release_by_migration(std::span<Victim> victims, Zone zone, int& calls_left) const;
  void release_by_reclaim(std::span<Victim> victims, bool dirty, bool clean);

  int userfaultfd_;
  int guard_;
  /// In bytes from the start of the area. Each zone ends where the next one starts.
  size_t starts_[kZones + 1] = {};
  size_t used_bytes_[kZones] = {};
  /// It may hold pages that are neither of files nor freed by the check.
  bool littered_ = false;
  bool has_swap_ = false;
  /// A sandbox has refused vmsplice.
  bool lacks_pipe_ = false;
  KernelUsers kernel_users_;
  PageMap page_map_;
};

}  // namespace pagelend::agent
