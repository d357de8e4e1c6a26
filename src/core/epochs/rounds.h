#pragma once

#include "core/epochs/discovery.h"
#include "core/epochs/gather.h"
#include "core/epochs/roster_sync.h"
#include "core/epochs/succession.h"

namespace pagelend {

struct RoundCounters {
  uint64_t plans = 0;        ///< Plans that came into force here.
  uint64_t coordinated = 0;  ///< Of those, plans made here.
  uint64_t takeovers = 0;    ///< Of those, plans made by a node that was not the heir.
};

/// The protocol of an epoch: a poll goes down the tree, reports come up, and the plan goes down.
class Rounds final : private Discovery::Listener, private RosterSync::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// This node's summary and weight. Called once a round.
    virtual std::pair<Summary, size_t> report(Age cutoff) = 0;
    /// The plan, with this node's sample.
    virtual void planned(const Plan& plan) = 0;
    /// Jobs are ranked by epoch, so the count must go on from here even if all daemons are new.
    virtual uint64_t inherited_epoch() = 0;
  };

  Rounds(Context& context, ControlLink& link, Pace pace, Roster& roster, std::vector<Address> seeds,
         Listener& listener);

  const RoundCounters& counters() const { return counters_; }
  void set_seeds(std::vector<Address> seeds) { discovery_.set_seeds(std::move(seeds)); }

 private:
  Round round() const override { return poll_.round; }
  size_t strength() const override;
  void heard_of(const Peer& from, const Hello& answer) override;
  void joiners_wait(size_t count, uint64_t number) override;
  void replaced(const std::vector<Peer>& trusted) override { discovery_.bring_along(trusted); }
  void roster_arrived() override;

  void coordinate();
  void polled(const Peer& from, Poll poll);
  void gather();
  Report own_report();
  void gathered(Report& report);
  void publish(const Report& report);
  void receive(const Peer& from, const Plan& plan);
  void adopt(Plan plan);
  Plan plan_for(size_t nodes, double phase) const;
  void ask_for_plan();
  void asked_for_plan(const Peer& from, const Round& round);
  bool has_recent_plan() const {
    return context_.now() < planned_ + 2 * pace_.epoch + pace_.gathering();
  }
  bool coordinating() const { return poll_.round.coordinator == context_.self.address; }

  Context& context_;
  ControlLink& link_;
  Pace pace_;
  Roster& roster_;
  Listener& listener_;
  RosterSync sync_;
  Discovery discovery_;
  Gather gather_;
  Succession succession_;

  /// The round that this node follows, and how far it has got.
  Poll poll_;
  Peer parent_;
  std::optional<Peer> former_parent_;
  Time began_;
  bool last_round_failed_ = false;
  bool brings_crowd_ = false;
  bool poll_waits_ = false;
  std::optional<Report> own_report_;
  std::optional<Report> sent_report_;
  std::optional<Plan> waiting_plan_;
  /// The latest plan, with the sample for all of this node's branch.
  Plan plan_;
  Time planned_;
  RosterNews news_;

  Timer say_working_;
  Timer ask_for_plan_;
  size_t asks_ = 0;
  RoundCounters counters_;
};

}  // namespace pagelend
