#pragma once

#include "core/owner/borrowing.h"
#include "core/owner/shard_choice.h"

namespace pagelend {

/// Whether one set's pages are better had from its disk or from lenders. Each read is timed against
/// what lenders would have taken. Those that win widen a window of pages that are read from the
/// disk although lenders may have them, and those that lose narrow it. A slow disk has no window,
/// and lenders get everything. A quick one that is saturated shares its load with them, and one
/// that the loop cannot keep up with leaves it to shards.
class SourceChoice {
 public:
  /// `spares_disk` is as Backing::is_on_server.
  explicit SourceChoice(Borrowing& borrowing, bool spares_disk = false)
      : borrowing_(borrowing), spares_disk_(spares_disk) {}

  bool spares_disk() const { return spares_disk_; }

  /// While this holds, holes are no loss, and even a guess may read them.
  bool disk_is_quick() const { return window_ > 0; }
  bool worth_refilling() const { return window_ == kNarrowest || shards_.prefers_shards(); }
  /// Whether the disk is read although lenders may have the page.
  bool prefers_disk() const { return disk_is_quick() && !shards_.prefers_shards(); }
  bool lenders_have_room() const;
  /// Call it for each line that is asked for. Only lenders give lines, so the set borrows for as
  /// long as that goes on, whatever the speed of its disk.
  void wants_line();
  /// Decides a fetch, while `reading` pages are being read. One that it leaves to lenders earns a
  /// push.
  bool choose_disk(size_t reading);
  bool worth_pushing() const { return !prefers_disk() || pushes_earned_ > 0; }
  void pushed() { pushes_earned_ -= std::min<size_t>(pushes_earned_, 1); }

  /// Shards fetch the set's pages by this table, which is closed while the disk is preferred.
  void serve_shards(const std::shared_ptr<Locators>& table);
  /// Pages have come from lenders.
  void fetched(size_t pages);

  /// A read of `pages` took this long, and `backlog` pages were being read, its own included.
  /// For `busy` of that time, the node had other work.
  void timed(size_t pages, size_t backlog, Duration took, Duration busy);

  /// Whether to read a page only to time the disk, which nothing else has timed lately. If so,
  /// call `sampled` instead of `timed`.
  bool start_sample();
  void sampled(Duration took);

 private:
  /// One read that the drive answers from its cache proves nothing.
  static constexpr int64_t kNarrowest = -2;

  bool must_borrow() const;
  Duration allowance(size_t backlog) const;
  void vote(size_t pages, size_t backlog, Duration took, Duration busy);
  void review_shards();

  Borrowing& borrowing_;
  bool spares_disk_;
  int64_t window_ = kNarrowest;
  size_t pushes_earned_ = 0;
  Time timed_until_{};
  Time borrows_until_{};
  std::shared_ptr<Locators> table_;
  ShardChoice shards_;
};

}  // namespace pagelend
