#pragma once

#include <optional>
#include <vector>

#include "core/base/packed_numbers.h"
#include "core/base/types.h"

namespace pagelend {

/// Which slots of a scratch file are in use, and where to write or give back space next. The file
/// is cut into segments, each the size of one write. It does no I/O.
class SlotTable {
 public:
  using Segment = uint32_t;

  /// The file may take twice its live pages, plus `allowance` pages.
  SlotTable(PageIndex segment_pages, size_t allowance)
      : segment_pages_(segment_pages), allowance_(allowance) {}

  PageIndex segment_pages() const { return segment_pages_; }
  Segment segment_of(PageIndex slot) const { return slot / segment_pages_; }
  PageIndex first_of(Segment segment) const { return segment * segment_pages_; }
  size_t live() const { return live_; }

  uint64_t references(PageIndex slot) const {
    return references_[slot / kInBlock][slot % kInBlock];
  }
  void retain(PageIndex slot);
  void release(PageIndex slot);

  /// The segment to fill next. At least half of it is free. It is not given out again before
  /// `put_back`.
  Segment take_for_writing();

  /// A segment whose free slots should return to the file system, if the file takes too much space.
  /// It is not given out again before `put_back`.
  std::optional<Segment> take_for_trimming();

  void put_back(Segment segment);

  /// These three are for a file that is taken over: it has this many slots, of which some are then
  /// retained, and some segments are still to be written.
  void extend_to(PageIndex slots);
  void take_again(Segment segment) { take(segment, static_cast<uint8_t>(segment_pages_)); }
  void finish_retaining();
  PageIndex slots() const { return first_of(static_cast<Segment>(segments_.size())); }

 private:
  static constexpr size_t kInBlock = 1024;
  /// The emptiest segment is found by way of the emptiest group.
  static constexpr size_t kInGroup = 512;

  struct Usage {
    uint8_t live = 0;
    /// An upper bound on the slots that take space on disk.
    uint8_t footprint = 0;
    bool taken = false;

    uint8_t fullness() const { return taken ? UINT8_MAX : live; }
  };

  void add_segment();
  Segment take(Segment segment, uint8_t footprint);
  void note_emptier(Segment segment);
  Segment emptiest_of(size_t group) const;
  /// Gives the new number.
  uint64_t add_references(PageIndex slot, int more);

  PageIndex segment_pages_;
  size_t allowance_;
  std::vector<PackedNumbers<kInBlock>> references_;
  std::vector<Usage> segments_;
  /// For each group, the fullness of its emptiest segment.
  std::vector<uint8_t> groups_;
  size_t live_ = 0;
  size_t footprint_ = 0;
  Segment next_to_trim_ = 0;
};

}  // namespace pagelend
