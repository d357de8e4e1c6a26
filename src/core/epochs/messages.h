#pragma once

// The messages of an epoch. None is needed for a right answer, and any may be lost. The bounds on
// their lists keep each within kMaxHeaderBytes.

#include "core/epochs/needs.h"
#include "core/epochs/roster_outline.h"
#include "core/epochs/summary.h"

namespace pagelend {

/// Names one attempt at an epoch. Nodes follow the greatest that they have seen.
struct Round {
  uint64_t number = 0;
  /// Of two rounds with one number, the one that brings more nodes together wins.
  uint32_t members = 0;
  /// The coordinator's place in the line of succession.
  uint32_t rank = 0;
  Address coordinator;

  bool operator==(const Round&) const = default;
  std::strong_ordering operator<=>(const Round& other) const {
    return std::tie(number, members, other.rank, coordinator) <=>
           std::tie(other.number, other.members, rank, other.coordinator);
  }
  static auto fields(auto& self) {
    return std::tie(self.number, self.members, self.rank, self.coordinator);
  }
};

/// The members at consecutive positions of the ring, less some.
struct Arc {
  static constexpr size_t kMaxSkipped = 256;

  uint32_t first = 0;
  uint32_t count = 0;
  std::vector<uint32_t> skipped;

  bool operator==(const Arc&) const = default;
  static auto fields(auto& self) { return std::tie(self.first, self.count, self.skipped); }
};

/// Names a roster, and gives two ways to get there. Either is left out if it is too long.
struct RosterNews {
  static constexpr size_t kMaxBytes = 5800;

  uint64_t digest = 0;
  /// The change that led to it. Without one there is no outline either.
  RosterChange change;
  RosterOutline outline;

  static auto fields(auto& self) { return std::tie(self.digest, self.change, self.outline); }
};

/// Down the tree: asks for one report on the receiver and an arc.
struct Poll {
  static constexpr uint8_t kType = 32;
  static constexpr bool kIsReply = false;

  Round round;
  /// The roster that the arc refers to.
  RosterNews roster;
  Arc arc;
  /// Weights are counted with this cutoff.
  Age cutoff = kAgeBuckets;
  /// How long ago the round began, and how long after its beginning the report is due.
  uint32_t elapsed_us = 0;
  uint32_t due_us = 0;

  static auto fields(auto& self) {
    return std::tie(self.round, self.roster, self.arc, self.cutoff, self.elapsed_us, self.due_us);
  }
};

/// Up the tree: the sender is alive, and its report is not ready.
struct Working {
  static constexpr uint8_t kType = 33;
  static constexpr bool kIsReply = true;

  Round round;
  static auto fields(auto& self) { return std::tie(self.round); }
};

/// How many pages a lender takes in this epoch.
struct Weight {
  Address lender;
  Amount amount;
  static auto fields(auto& self) { return std::tie(self.lender, self.amount); }
};

/// Up the tree: the answer to a poll.
struct Report {
  static constexpr uint8_t kType = 34;
  static constexpr bool kIsReply = true;
  static constexpr size_t kMaxWeights = 1024;
  static constexpr size_t kMaxPresent = 128;
  static constexpr size_t kMaxSilent = 768;
  static constexpr size_t kMaxAbsent = 2;

  Round round;
  Summary summary;
  std::vector<Weight> weights;
  /// As in RosterChange.
  std::vector<Peer> present;
  std::vector<Address> silent;
  /// Seeds of nodes that have not seen one among the members yet. The coordinator greets them.
  std::vector<Address> absent;
  /// The highest number of a round that any of these nodes has heard of.
  uint64_t highest = 0;

  static auto fields(auto& self) {
    return std::tie(self.round, self.summary, self.weights, self.present, self.silent, self.absent,
                    self.highest, self.summary.borrowers_own);
  }
};

/// A lender in a weighted sample.
struct Pick {
  Weight weight;
  /// The weight that it stands for: its own, and that of lenders that the sample left out.
  Amount mass;
  static auto fields(auto& self) { return std::tie(self.weight, self.mass); }
};

/// The whole cluster's figures for an epoch, in pages.
struct Totals {
  uint32_t nodes = 0;
  uint32_t lenders = 0;
  uint64_t weight = 0;
  uint64_t demand = 0;
  uint64_t free = 0;
  uint64_t pool = 0;
  /// Hosted pages that give way by the plan's relief.
  uint64_t stale = 0;
  /// Hosted pages that are hardly ever fetched. They become stale as their places are wanted.
  uint64_t unused = 0;
  /// Memory that is expected to stay idle is running out, so any that is free is to be offered.
  bool shortage = false;

  static auto fields(auto& self) {
    return std::tie(self.nodes, self.lenders, self.weight, self.demand, self.free, self.pool,
                    self.stale, self.unused, self.shortage);
  }
};

/// Down the tree: the outcome of a round.
struct Plan {
  static constexpr uint8_t kType = 35;
  static constexpr bool kIsReply = false;
  static constexpr size_t kMaxPicks = 1024;

  Round round;
  Age cutoff = kAgeBuckets;
  /// Starved jobs of a later rank wait.
  Rank admitted = kLastRank;
  std::vector<UserLimit> user_limits;
  Relief relief;
  Totals totals;
  std::vector<Pick> sample;
  RosterNews roster;

  /// The next round: its number, its cutoff, its coordinator, and whether it starts early.
  uint64_t next_number = 0;
  Age next_cutoff = kAgeBuckets;
  Address heir;
  bool hurry = false;
  /// By the jobs that wait, as from `choose_given_up`.
  uint8_t given_up = kAllPages;

  static auto fields(auto& self) {
    return std::tie(self.round, self.cutoff, self.admitted, self.user_limits, self.relief,
                    self.totals, self.sample, self.roster, self.next_number, self.next_cutoff,
                    self.heir, self.hurry, self.given_up);
  }
};

/// Up the tree: the plan of this round is overdue.
struct AskPlan {
  static constexpr uint8_t kType = 40;
  static constexpr bool kIsReply = false;

  Round round;
  static auto fields(auto& self) { return std::tie(self.round); }
};

struct AskRoster {
  static constexpr uint8_t kType = 36;
  static constexpr bool kIsReply = false;

  uint64_t roster = 0;
  /// A bit for each part that the sender has.
  uint64_t parts = 0;
  static auto fields(auto& self) { return std::tie(self.roster, self.parts); }
};

struct RosterPart {
  static constexpr uint8_t kType = 37;
  static constexpr bool kIsReply = true;

  uint64_t roster = 0;
  uint8_t part = 0;
  RosterSlice slice;

  static auto fields(auto& self) { return std::tie(self.roster, self.part, self.slice); }
};

/// Tells a node that seems to be in another group, or behind the times, where the sender stands.
struct Hello {
  static constexpr uint8_t kType = 38;
  static constexpr bool kIsReply = false;

  Round round;
  uint32_t members = 0;
  bool is_answer = false;
  /// In an answer: whether the receiver is among those members.
  bool knows_you = false;

  static auto fields(auto& self) {
    return std::tie(self.round, self.members, self.is_answer, self.knows_you);
  }
};

/// Asks the receiver to bring these nodes into its group.
struct Join {
  static constexpr uint8_t kType = 39;
  static constexpr bool kIsReply = false;
  static constexpr size_t kMaxMembers = 704;

  uint64_t number = 0;
  std::vector<Peer> members;
  /// Many of them did not report in the sender's last round, and may be dead.
  bool hearsay = false;
  static auto fields(auto& self) { return std::tie(self.number, self.members, self.hearsay); }
};

}  // namespace pagelend
