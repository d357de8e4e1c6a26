#pragma once

#include "core/owner/borrowing.h"

namespace pagelend {

/// Whether one set's pages are better had from its disk or from lenders. Each read is timed against
/// what lenders would have taken. Those that win widen a window of pages that are read from the
/// disk although lenders may have them, and those that lose narrow it. A slow disk has no window,
/// and lenders get everything. A quick one that is saturated shares its load with them.
class SourceChoice {
 public:
  /// `spares_disk` is as Backing::is_on_server.
  explicit SourceChoice(Borrowing& borrowing, bool spares_disk = false)
      : borrowing_(borrowing), spares_disk_(spares_disk) {}

  bool spares_disk() const { return spares_disk_; }

  /// While this holds, holes are no loss, and even a guess may read them.
  bool disk_is_quick() const { return window_ > 0; }
  bool worth_refilling() const { return window_ == kNarrowest; }
  bool lenders_have_room() const;
  /// Call it for each line that is asked for. Only lenders give lines, so the set borrows for as
  /// long as that goes on, whatever the speed of its disk.
  void wants_line();
  /// Decides a fetch, while `reading` pages are being read. One that it leaves to lenders earns a
  /// push.
  bool choose_disk(size_t reading);
  bool worth_pushing() const { return !disk_is_quick() || pushes_earned_ > 0; }
  void pushed() { pushes_earned_ -= std::min<size_t>(pushes_earned_, 1); }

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

  Borrowing& borrowing_;
  bool spares_disk_;
  int64_t window_ = kNarrowest;
  size_t pushes_earned_ = 0;
  Time timed_until_{};
  Time borrows_until_{};
};

}  // namespace pagelend
