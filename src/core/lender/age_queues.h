#pragma once

#include <deque>
#include <optional>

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
  /// `to` has been removed, and takes the place of `from`.
  void move(Arena::Cell from, Arena::Cell to);

  std::optional<Arena::Cell> oldest(Time now) const;
  Age age(Arena::Cell cell, Time now) const {
    return age_of(since(links_[kAgeBuckets + cell].stamp, now));
  }
  AgeHistogram histogram(Time now) const { return counter_.histogram(now); }

 private:
  struct Link {
    uint32_t previous;
    uint32_t next;
    Stamp stamp;
  };

  /// Rings. The first kAgeBuckets links are their heads, and the cells' links follow.
  std::deque<Link> links_;
  AgeCounter counter_;
};

}  // namespace pagelend
