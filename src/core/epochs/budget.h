#pragma once

#include <map>

#include "core/base/context.h"
#include "core/epochs/demand.h"
#include "core/epochs/messages.h"
#include "core/epochs/placement.h"

namespace pagelend {

/// The evictor's side of a plan. The node has a share of each sampled lender's room, and all nodes'
/// shares add up to one, so together they cannot overrun it. Each reply says what room is left, and
/// the share of that is the new credit: what others leave unused is not lost, and nobody waits for
/// the next epoch. A node that has used up its credit asks a lender, which grants room to one node
/// at a time. While memory is contested, that is the only way.
///
/// Each plan samples other lenders. So that a node's pages do not spread over the whole cluster,
/// it keeps some as regulars for as long as it deals with them, and draws among those first.
///
/// Near lenders weigh more in a draw. A sample has few of a node's own rack, so it asks those for
/// their room itself.
class Budget final : public Placement {
 public:
  /// Without `lend` it never has credit anywhere.
  Budget(Context& context, Duration epoch, size_t node_pages, const Roster& roster, bool lend);

  /// This node's demand for its report. It sets the node's share in the next plan.
  AgeHistogram report();
  /// The next plan counts this free memory and weight of this node, which never lends to itself.
  void leave_out(size_t free, size_t weight) {
    own_free_ = free;
    own_weight_ = weight;
  }
  void adopt(const Plan& plan);
  void set_racks(Racks racks);
  /// A lender has room that the plan does not know of.
  void offered(const Peer& lender, size_t room);

  bool would_place(Age age) override;
  std::optional<Peer> draw(size_t pages, Age age) override;
  bool spend(const Peer& lender, Age age) override;
  std::optional<Peer> draw_to_ask(Age age) override;
  void granted(const Peer& lender, size_t pages) override;
  void heard(const Peer& lender, size_t room, size_t refused) override;
  void freed(const Peer& lender, size_t pages) override;
  void silent(const Peer& lender) override;
  std::optional<Peer> draw_among(const std::function<bool(const Peer&)>& suits) override;
  void set_far(const Peer& lender, bool far) override;
  Racks::Rack rack_of(const Peer& node) const override { return racks_.of(node.address); }
  bool plans_for(const Peer& lender) const override;
  double free_part() const override;
  bool scarce() const override;
  bool in_demand() const override { return totals_.demand > 0 || totals_.stale > 0; }
  bool frees_duplicates() const override;
  bool full() const override;
  bool fleeting() const override { return fleeting_; }
  Admission* admission() override { return &admission_; }
  Needs* needs() override { return &needs_; }

 private:
  struct Account {
    Peer lender;
    /// As in the plan, or zero for a lender that is not in the sample.
    size_t weight = 0;
    size_t room = 0;

    double share = 0;
    size_t credit = 0;
    /// Pages that this node has freed there and not yet replaced.
    size_t earned = 0;
    /// What it granted when it was last asked, and until when that holds.
    size_t granted = 0;
    Time granted_until{};
    /// After granting nothing, it is left alone for longer each time.
    Duration pause{};
    Time ask_after{};
    /// Whether it has said since the plan that it takes nothing.
    bool closed = false;
    /// Whether it has said since the plan that it has room.
    bool heard = false;
    bool regular = false;
    bool in_rack = false;
    bool far = false;
    /// How many lenders like it it stood for in the sample.
    double stands_for = 1;

    size_t share_of(double pages) const { return static_cast<size_t>(share * pages); }
  };

  /// Leaves what outlasts a plan: regulars and earned places.
  void carry_over();
  void ask_rack();
  /// How much the chances of this lender count.
  static size_t nearness(const Account& account);
  Account* find(const Peer& lender);
  Account* open(const Peer& lender, double share);

  template <class Chances>
  std::optional<Peer> draw_by(Chances chances);
  /// The places there that no other node counts on: earned or granted.
  size_t assured(const Account& account) const;
  /// The room that asking there may bring.
  size_t obtainable(const Account& account) const;
  bool many_have_closed() const;
  Age cutoff() const { return context_.now() < risen_ ? earlier_cutoff_ : cutoff_; }
  bool admits(Age age) const;
  /// The credit that this node may spend without asking.
  size_t due(const Account& account) const;
  double free_pages() const;
  double free_credit() const;

  Context& context_;
  Duration epoch_;
  /// Reading pages from disk for free memory is worth it from this much credit.
  size_t bulk_;
  const Roster& roster_;
  bool lend_;
  Admission admission_{context_.self.boot};
  Needs needs_{context_.now(), epoch_};
  Demand demand_;
  AgeHistogram reported_;
  uint64_t own_free_ = 0;
  uint64_t own_weight_ = 0;
  /// Without those two.
  Totals totals_;
  Age cutoff_ = kAgeBuckets;
  /// A cutoff that has risen stays at this until then.
  Age earlier_cutoff_ = kAgeBuckets;
  Time risen_{};
  bool contested_ = false;
  bool fleeting_ = false;
  double share_ = 0;
  size_t slack_ = 1;
  Time adopted_;

  std::vector<Account> accounts_;
  std::vector<Peer> silent_;
  std::map<Peer, Time> far_until_;
  Racks racks_;
  std::vector<Address> own_rack_;
  bool rack_asked_ = false;
};

}  // namespace pagelend
