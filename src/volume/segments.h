#pragma once

#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "volume/format.h"

namespace pagelend::volume {

/// What each slot of a volume's file holds, and which slots may be written. The file is cut into
/// segments that are filled in order. An emptied one still holds what the saved root points to, so
/// it retires, and is free only after the next commit. It does no I/O.
class Segments {
 public:
  using Segment = uint32_t;
  static constexpr Slot kSlots = kFirstSlot;

  /// Call `load` for every slot in use, and then `finish_loading`.
  explicit Segments(Slot file_slots);
  void load(Slot slot, Name name);
  void finish_loading();

  Slot allocate(Name name);
  void release(Slot slot);
  /// Nothing if the slot is not in use.
  std::optional<Name> name_of(Slot slot) const;
  /// If so, the slot is not given out again before its segment has retired and been freed.
  bool is_in_used_segment(Slot slot) const { return usage_.at(slot / kSlots).names != nullptr; }
  /// No slot from here on is in use.
  Slot end() const { return static_cast<Slot>(usage_.size()) * kSlots; }

  /// A commit takes these as it starts, and frees them when it is on disk.
  std::vector<Segment> take_retired() { return std::exchange(retired_, {}); }
  void free(const std::vector<Segment>& segments);
  size_t retired() const { return retired_.size(); }

  /// `allocate` takes reserved segments first. These are the slots that it has before any other.
  size_t reserved_slots() const {
    return reserved_.size() * kSlots + (open_ == 0 ? 0 : kSlots - next_ % kSlots);
  }
  size_t live_slots() const { return live_; }
  bool has_free() const { return !free_.empty(); }
  /// A free segment, or else one that takes no space yet. Call `reserve` or `discarded` for it.
  Segment take_unused();
  void reserve(Segment segment) { reserved_.insert(segment); }
  /// Reserves only its last slots. No others may be reserved.
  void reserve_end(Segment segment, Slot slots);
  /// Makes a reserved segment free.
  void unreserve() { free_.insert(reserved_.extract(std::prev(reserved_.end()))); }

  /// The segments that are in use beyond twice what the live slots need.
  ptrdiff_t excess() const;
  /// The emptiest segment that is at most half full. Each is named once in its life,
  /// unless it is given back.
  std::optional<Segment> take_for_cleaning();
  void give_back(Segment segment);

  /// The same with those that are retired, free or reserved, and still take space on disk.
  ptrdiff_t excess_on_disk() const;
  /// A free segment, whose space goes back to the file system. Call `discarded` when that is done.
  std::optional<Segment> take_for_discarding();
  void discarded(Segment segment) { holes_.insert(segment); }
  /// Whether any segment can be cleaned or discarded.
  bool has_waste() const { return !sparse_.empty() || !free_.empty(); }

  /// Frees a little of its memory, once it is no longer used. False when no more is left.
  bool forget_some();

 private:
  struct Usage {
    /// Null unless it is in use.
    std::unique_ptr<std::array<Name, kSlots>> names;
    uint8_t live = 0;
    bool cleaned = false;
  };
  static constexpr Name kUnused{0, 3};

  void open_segment();
  void retire(Segment segment);
  void list_if_sparse(Segment segment);

  std::vector<Usage> usage_;
  /// What `take_for_cleaning` chooses from, by live slots.
  std::set<std::pair<uint8_t, Segment>> sparse_;
  /// Free segments that may take space on disk, and those that do not.
  std::set<Segment> free_;
  std::set<Segment> holes_;
  std::set<Segment> reserved_;
  std::vector<Segment> retired_;
  /// 0, which holds the roots, if none is open.
  Segment open_ = 0;
  Slot next_ = 0;
  size_t live_ = 0;
  size_t in_use_ = 0;
};

}  // namespace pagelend::volume
