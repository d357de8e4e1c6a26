#pragma once

#include <map>

#include "core/owner/borrowing.h"

namespace pagelend {

/// Finds the lenders that are much further away than this node's nearest. Placement then passes
/// them over, and while others have room they are asked to pass its pages on.
class Distances {
 public:
  using MoveAway = std::function<void(const Peer& far, const std::vector<Peer>& nearer)>;

  Distances(Borrowing& borrowing, MoveAway move_away)
      : borrowing_(borrowing),
        move_away_(std::move(move_away)),
        review_(borrowing.context.timers, [this] { review(); }) {}

  /// It goes on watching until no lender has been timed for a while.
  void watch();

 private:
  void review();

  Borrowing& borrowing_;
  MoveAway move_away_;
  /// The reviews in a row that have found a lender far away.
  std::map<Peer, int> far_for_;
  /// Each lender's shortest round trip in the last review that timed it.
  std::map<Address, Duration> last_timed_;
  Timer review_;
};

}  // namespace pagelend
