#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/base/age_counter.h"
#include "core/memory/arena.h"

namespace pagelend {

/// Orders an arena's cells by last use, though they arrive with ages of their own. Cells that
/// arrive with the same age are in order already, so there is one queue for each age.
class AgeQueues {
 public:
  AgeQueues();

  void add(Arena::Cell cell, Age age, Time now);
  void remove(Arena::Cell cell, Time now);
  /// It has no age until it is removed, and is the oldest only where all cells are pinned.
  void add_pinned(Arena::Cell cell);
  bool is_pinned(Arena::Cell cell) const { return pinned_[cell]; }
  /// `to` has been removed, and takes the place of `from`.
  void move(Arena::Cell from, Arena::Cell to);

  std::optional<Arena::Cell> oldest(Time now) const;
  Age age(Arena::Cell cell, Time now) const {
    return is_pinned(cell) ? 0 : age_of(since(links_[kHeads + cell].stamp, now));
  }
  AgeHistogram histogram(Time now) const { return counter_.histogram(now); }

 private:
  struct Link {
    uint32_t previous;
    uint32_t next;
    Stamp stamp;
  };

  static constexpr uint32_t kPinnedHead = kAgeBuckets;
  static constexpr uint32_t kHeads = kPinnedHead + 1;

  void append(uint32_t head, Arena::Cell cell, Stamp stamp);

  /// Rings. The first kHeads links are their heads, and the cells' links follow.
  std::deque<Link> links_;
  std::vector<bool> pinned_;
  AgeCounter counter_;
};

}  // namespace pagelend
