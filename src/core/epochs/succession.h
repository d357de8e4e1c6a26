#pragma once

#include "core/base/context.h"
#include "core/epochs/messages.h"
#include "core/epochs/pace.h"

namespace pagelend {

/// Decides when this node coordinates. The plan's heir starts the next round after an epoch. Every
/// other member has a rank, and a later turn by it, which any poll puts off again.
class Succession {
 public:
  /// `take_over` is called when this node's turn has come.
  Succession(Context& context, Pace pace, const Roster& roster, std::function<void()> take_over);

  /// The round that this node would start now, with so many members known to be alive.
  Round next_round(size_t members) const {
    return {next_number_, static_cast<uint32_t>(members), rank_, context_.self.address};
  }
  uint64_t highest() const { return next_number_ - 1; }
  /// The next round must have a higher number than this.
  void pass(uint64_t number) { next_number_ = std::max(next_number_, number + 1); }

  /// This node follows a round that began at that time.
  void round_began(const Round& round, Time began);
  void planned(const Plan& plan);
  /// Takes no turn for an epoch, but for a hurried one.
  void put_off();
  /// Takes a turn soon, unless another round begins first. The more `joiners` have asked this node
  /// alone, the less its rank counts. A lone node waits longer if `more_follow`.
  void hurry(size_t joiners, bool more_follow = false);

 private:
  uint32_t rank_in_ring() const;
  void wait(Duration epoch);

  Context& context_;
  Pace pace_;
  const Roster& roster_;
  uint64_t next_number_ = 1;
  uint32_t rank_ = 0;
  Time began_;
  /// Of the round before.
  Time earlier_began_{};
  Time hurried_turn_ = kNever;
  Timer turn_;
};

/// The rank, from 1, of the member at this position for the round with this number. The heir has 0.
uint32_t rank_of(size_t position, size_t members, uint64_t number);

/// The lender with the largest weight, unless that is the coordinator, so that duty moves. Ties,
/// and a cluster without lenders, are settled by chance.
Address choose_heir(std::span<const Weight> weights, const Roster& roster,
                    const Address& coordinator, Random& random);

}  // namespace pagelend
