#pragma once

#include <optional>
#include <span>

#include "agent/evicting/ballast.h"
#include "agent/evicting/crew.h"
#include "agent/evicting/kernel_users.h"
#include "agent/evicting/page_map.h"
#include "agent/evicting/remapping.h"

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
  /// Where the node expects its bytes. Asking voids its page's sketch.
  std::byte* copy() const;

  job::Order* order;
  uintptr_t address;
  std::byte* staged = nullptr;
  Fate fate = Fate::untried;
  /// Its mapping's, once it has been found `unmatched`.
  uint8_t protection = 0;
  /// A migration was to show that nothing refers to it, and has not.
  bool is_suspect = false;
  /// Its own place in the staging area, in halves.
  uint16_t place = 0;
  /// Of a read-only one, as it was put back.
  uint64_t digest = 0;
};

/// The victims, divided among the crew. No page is divided.
class Shares {
 public:
  explicit Shares(std::span<Victim> victims)
      : victims_(victims), size_(std::clamp<size_t>(victims.size() / kLeast, 1, crew_size())) {}

  size_t size() const { return size_; }
  std::span<Victim> operator[](size_t share) const {
    return victims_.first(start_of(share + 1)).subspan(start_of(share));
  }
  template <class Visit>
  void visit_at_once(Visit visit) const {
    share_work(size_, [&](size_t share) { visit((*this)[share]); });
  }

 private:
  /// Fewer are not worth waking a thread.
  static constexpr size_t kLeast = 64;

  size_t start_of(size_t share) const {
    const size_t start = victims_.size() * share / size_;
    const bool is_inside = share % size_ != 0 && victims_[start].order == victims_[start - 1].order;
    return is_inside ? start - 1 : start;
  }

  std::span<Victim> victims_;
  size_t size_;
};

/// Undoes MADV_FREE and swapping by writing to a page without changing it. False for one that is
/// watched and is missing or write-protected, where any other write would wait.
bool touch(uintptr_t half);

/// The memory that pages are moved to on their way out. The agent's thread only.
///
/// A move is refused for a page that is pinned, but not for one to which the kernel has a plain
/// reference, as a pipe or a direct read from NFS has. So a staged page counts as gone only when
/// the kernel has shown that it has none.
///
/// Whoever reads an empty place here may leave a page of zeros in it, which must never pass for a
/// victim. So the kernel may free a victim only while `guard` watches the area. That userfaultfd
/// lets no page in, and tells the node of no advice. The node fills nothing during a batch.
///
/// On a kernel without moves, Remapping takes pages and puts them back.
class Staging {
 public:
  /// The crew may take several runs at once, but only to their `own` places.
  enum class Place : uint8_t { own, any };

  Staging(int userfaultfd, int guard);

  /// Comes before the first `take` of a batch, and gives each `untried` victim its place.
  void begin(std::span<Victim> victims);
  /// Whether one move can take `later` with `earlier`.
  static bool are_neighbours(const Victim& earlier, const Victim& later);
  /// Gives how many of the neighbours are now `staged`, or a negative errno if none is. It waits
  /// for no fault.
  long take(std::span<Victim> run, Place place);
  /// Makes the `staged` victims `gone`, and copies those whose bytes are wanted. One that the
  /// kernel still refers to stays `staged`.
  void release(std::span<Victim> victims);
  /// Moves a `staged` victim to where it came from, writable. Gives 0 or a negative errno.
  long put_back(const Victim& victim) const;
  /// The same for neighbours. After -ENOENT or -EAGAIN they are still staged.
  long put_back_at_once(std::span<const Victim> run) const;
  /// For one, if a raw call has locked that memory since.
  long put_back_to_locked(const Victim& victim) const;
  /// Ends the calls of other programs that wait for an empty place, and gives them a moment.
  void turn_readers_away() const;
  /// Drops whatever is left.
  void clear();
  bool has_taken_a_stranger() const { return remapping_ && remapping_->has_taken_a_stranger(); }
  const PageMap& page_map() const { return page_map_; }

  /// The kernel moves pages only between mappings of the same protection and key. A `key` of -1
  /// leaves the key as it is.
  bool protect(int protection, int key) const;

 private:
  enum Zone : uint8_t { kDirty, kClean, kOfFiles, kZones };

  static Zone zone_of(const Victim& victim);
  /// Maps the swapped pages that are still in memory, and the others too if `from_device`.
  void swap_in(Range range, bool from_device) const;
  /// Does what needs no check.
  void begin_release(std::span<Victim> victims);
  void release_remapped(std::span<Victim> victims, bool trusts_clean);
  /// By a check that keeps the page.
  void release_intact(std::span<Victim> victims, Zone zone);
  /// Under Remapping it only tells which are suspect.
  void release_by_migration(std::span<Victim> victims, Zone zone) const;
  void search_by_migration(std::span<Victim> victims, Zone zone, int calls) const;
  /// If so, they are no longer suspect.
  bool migrates(std::span<Victim> victims, Zone zone) const;
  void release_by_counting(std::span<Victim> victims, Zone zone);
  /// Nothing if the ballast cannot be had, as where a sandbox forbids that too.
  std::optional<bool> is_unreferenced(Victim& victim, const Ballast& ballast);
  /// Its place becomes the hole. Gives a negative errno on failure.
  long move_to_hole(Victim& victim);
  void release_by_reclaim(std::span<Victim> victims, bool dirty, bool clean);
  /// Any of the crew may call it. False if the dirty ones could not be copied.
  bool reclaim(std::span<Victim> part, Zone zone) const;

  int userfaultfd_;
  int guard_;
  std::optional<Remapping> remapping_;
  /// From here on, no place is any victim's own.
  uintptr_t spare_ = 0;
  /// An empty place for `release_by_counting`, or 0 until the batch needs one.
  uintptr_t hole_ = 0;
  /// Each share's places for pages of files.
  Range of_files_[job::kMostEvictingThreads];
  /// It may hold pages that are neither of files nor freed by the check.
  bool littered_ = false;
  bool has_swap_ = false;
  /// A sandbox has refused vmsplice.
  std::atomic<bool> lacks_pipe_ = false;
  /// Or mbind.
  bool lacks_migration_ = false;
  KernelUsers kernel_users_;
  PageMap page_map_;
};

}  // namespace pagelend::agent
