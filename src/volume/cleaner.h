#pragma once

#include "core/owner/page_set.h"
#include "volume/log_file.h"
#include "volume/segments.h"

namespace pagelend::volume {

/// Keeps a volume's file within twice its live data plus kAllowanceBytes. It empties sparse
/// segments by having their pages written again, and returns free segments to the file system. The
/// pages come from lenders where they can, which saves the disk a read.
class Cleaner {
 public:
  static constexpr uint64_t kAllowanceBytes = uint64_t{64} << 20U;
  static constexpr ptrdiff_t kAllowanceSegments = kAllowanceBytes / kPageBytes / Segments::kSlots;
  /// From one segment.
  static constexpr size_t kMostMoved = Segments::kSlots / 2;

  /// Writes what a slot holds somewhere else. Without a frame, that works only for a node of the
  /// map and for a resident page, and the result says whether it did.
  using Move = std::function<bool(Name, Frame)>;

  /// Calls `progressed` when it has finished with a segment.
  Cleaner(Timers& timers, Memory& memory, LogFile& file, Segments& segments, PageSet& slots,
          Move move, std::function<void()> progressed);

  /// `thoroughly` gives back all the space that it can, for a disk that is nearly full.
  void discard_next(bool thoroughly);
  void clean_next(bool thoroughly);
  /// The most pages that it will yet move of the segments that it has begun.
  size_t pages_to_move() const { return cleaning_ * kMostMoved; }
  bool discards_segments() const { return discarding_; }
  /// Whether running thoroughly will give back more.
  bool has_work() const { return cleaning_ > 0 || discarding_ || segments_.has_waste(); }
  /// Whether new writes should wait for it.
  bool is_behind() const;
  bool is_at_rest() const { return cleaning_ == 0 && !discarding_ && !discards_slots(); }

  /// Gives back the space of slots that no root leads to, unless their whole segments have retired.
  void discard_slots(const std::vector<Slot>& slots);
  bool discards_slots() const { return discarded_slots_ > 0; }

 private:
  void clean(Segments::Segment segment);
  void move_page(Slot slot, Name name, const std::shared_ptr<size_t>& left);
  void retry();

  Memory& memory_;
  LogFile& file_;
  Segments& segments_;
  PageSet& slots_;
  Move move_;
  std::function<void()> progressed_;
  size_t cleaning_ = 0;
  bool discarding_ = false;
  size_t discarded_slots_ = 0;
  /// Those with a page that could not be read. They are tried again, ever more rarely.
  std::set<Segments::Segment> unread_;
  Duration pause_{};
  Timer retry_;
  Lifetime lifetime_;
};

}  // namespace pagelend::volume
