#pragma once

#include <deque>
#include <map>

#include "core/base/timers.h"
#include "core/lender/messages.h"

namespace pagelend {

/// Where the private pages went that this lender has lately passed on, for owners that did not
/// hear.
class PastMoves {
 public:
  /// It keeps the last `most` moves.
  PastMoves(Timers& timers, size_t most)
      : timers_(timers), most_(most), expire_(timers, [this] { expire(); }) {}

  void add(const MovedPages& move);
  /// The page is here again, so what went elsewhere is an older version.
  void forget(const SetId& set, PageIndex index);
  /// The moves that took any of these pages.
  std::vector<MovedPages> of(const SetId& set, RunMask pages) const;

 private:
  using Moves = std::multimap<std::pair<SetId, uint32_t>, MovedPages>;

  void expire();

  Timers& timers_;
  size_t most_;
  Moves moves_;
  /// Each with the time at which it is forgotten.
  std::deque<std::pair<Time, Moves::iterator>> in_order_;
  Timer expire_;
};

}  // namespace pagelend
