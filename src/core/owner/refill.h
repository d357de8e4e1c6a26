#pragma once

#include <deque>

#include "core/memory/resident_set.h"
#include "core/owner/backing.h"
#include "core/owner/borrowing.h"

namespace pagelend {

/// Moves holes, which are evicted pages that no lender has, from disk into idle memory in long
/// reads behind faults. This is both the cold start and the repair after a loss. A set earns the
/// right to it by faults that went to disk, so one that is barely used is barely read.
class Refill {
 public:
  /// A long read of this many pages keeps a disk about as busy as a fault does.
  static constexpr size_t kEarnedByFault = 512;

  class Source {
   public:
    virtual ~Source() = default;
    /// Starts reading holes that span at most `pages`, and pushes them as they come. Each page that
    /// it reads goes through `took` and `arrived`. False if there is nothing more to do.
    virtual bool refill_some(size_t pages) = 0;
  };

  Refill(Borrowing& borrowing, ResidentSet& resident);

  /// Gives the source turns until it has nothing more to do, or no memory is free anywhere.
  void wake(Source& source);
  void leave(Source& source) { std::erase(waiting_, &source); }
  void took(size_t pages);
  void arrived(size_t pages);
  /// One of the reads that a turn began has ended.
  void progressed() { progressed_ = borrowing_.context.now(); }
  /// Whether faults leave those reads no disk time. A fault's own read should then take the holes
  /// around it along, which costs it little and is the only way to have fewer of them.
  bool is_starved() const;
  /// Within this many pages, a power of two. They were on one lender.
  PageIndex span_beside_fault() const {
    return std::min<PageIndex>(borrowing_.extent_pages, Backing::kMaxReadPages);
  }

 private:
  void give_turns();
  bool rests();
  bool recently_rested() const;
  void keep_headroom(bool wanted);

  Borrowing& borrowing_;
  ResidentSet& resident_;
  size_t read_pages_;
  size_t reading_ = 0;
  Time progressed_{};
  bool has_headroom_ = false;
  /// The owner's count of pages that found no lender, as of the last read.
  std::optional<uint64_t> not_placed_;
  Duration rest_{};
  Time rest_until_{};
  std::deque<Source*> waiting_;
  Timer turns_;
};

}  // namespace pagelend
