#pragma once

#include <deque>

#include "core/base/sparse_array.h"
#include "core/kept/record.h"
#include "core/memory/memory.h"

namespace pagelend {

/// Short byte strings in frames, by page index. Each shelf has cells of one size. A long one keeps
/// a few gaps for the next strings. Beyond those, its last string fills the place of one that goes.
class Shelves {
 public:
  /// A Place can number the cells of this many.
  static constexpr size_t kMaxFrames = size_t{1} << 22U;

  /// Hears where a string lies from now on, which is nowhere once it is erased. Its earlier place
  /// is still as it was.
  using Placed = std::function<void(PageIndex, Bytes)>;

  /// With an `owner`, the next daemon finds each string whole, whenever this one dies.
  explicit Shelves(Memory& memory, kept::Id owner = kept::kNobody, Placed placed = {})
      : memory_(memory), owner_(owner), placed_(std::move(placed)) {}
  /// Visits the strings of such shelves, some perhaps twice.
  static void for_each(const kept::Estate::Node& owner,
                       const std::function<void(PageIndex, Bytes)>& visit);

  bool empty() const { return frames_ == 0; }
  size_t frames() const { return frames_; }

  /// Empty if there is none. It may be longer than what was put, and lasts until the next change.
  Bytes find(PageIndex index) const;
  /// Brings what `find` reads into the processor's cache.
  void expect(PageIndex index) const { __builtin_prefetch(places_.find(index)); }
  /// There is none for this index yet. With that, it takes at most half a frame.
  void put(PageIndex index, Bytes bytes);
  void erase(PageIndex index);

 private:
  static constexpr std::array<uint32_t, 14> kCellsInFrame{64, 32, 28, 24, 20, 16, 12,
                                                          10, 8,  6,  5,  4,  3,  2};

  struct Place {
    /// One more than its number, so that zero is no place.
    uint32_t shelf : 4 = 0;
    uint32_t cell : 28 = 0;
  };
  struct Shelf {
    std::deque<Frame> frames;
    std::vector<kept::Record<kept::Shelf>> records;
    /// The frames' bytes, which this finds with the fewest misses in the processor's cache.
    std::vector<std::byte*> starts;
    std::vector<uint32_t> gaps;
    /// Gaps included.
    uint32_t cells = 0;
  };

  void add_frame(size_t number);
  void close_gap(size_t number);
  MutableBytes cell_at(size_t shelf, uint32_t cell) const;
  PageIndex index_in(size_t shelf, uint32_t cell) const;

  Memory& memory_;
  kept::Id owner_;
  Placed placed_;
  std::array<Shelf, kCellsInFrame.size()> shelves_;
  SparseArray<Place> places_;
  size_t frames_ = 0;
};

}  // namespace pagelend
