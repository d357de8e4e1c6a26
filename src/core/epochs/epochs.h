#pragma once

#include "core/epochs/budget.h"
#include "core/epochs/offer.h"
#include "core/epochs/rounds.h"
#include "core/epochs/vacancies.h"

namespace pagelend {

/// The epoch for nodes with this much memory.
Duration default_epoch(uint64_t memory_bytes);

struct EpochOptions {
  /// Addresses of other nodes. One live one is enough, and the node's own may be among them.
  std::vector<Address> seeds;
  /// The same on all nodes.
  Duration epoch = 500ms;
  /// If not, the node is a member but neither hosts nor places pages.
  bool lend = true;
  unsigned link_gbps = 10;
  Racks racks;
};

struct EpochCounters : RoundCounters {
  uint64_t renewals = 0;  ///< Times that no new plan came, and the last was used again.
  uint64_t messages = 0;  ///< Of the epochs, sent and received.
};

/// One node's part in the epochs: it is a member, says what it offers, and learns where to evict.
/// Everything that it tells is a hint. It starts with the next batch of events.
class Epochs final : private Rounds::Listener {
 public:
  Epochs(Context& context, Memory& memory, ResidentSet& resident, Lender& lender,
         EpochOptions options);

  Placement& placement() { return budget_; }

  /// The epoch of the plan in force: 0 before the first. It may skip numbers when groups merge.
  uint64_t number() const { return plan_.round.number; }
  /// Who made that plan. The boot is zero if that node is no longer a member.
  Peer coordinator() const;
  /// The cluster's figures in that plan.
  const Totals& totals() const { return plan_.totals; }
  /// Pages at least this old give way to younger ones. kAgeBuckets while free memory is enough.
  Age cutoff() const { return plan_.cutoff; }
  /// The pages that this node offered to take in this epoch.
  size_t weight() const { return offer_.weight(); }
  size_t borrowable() const { return offer_.borrowable(); }
  EpochCounters counters() const { return {rounds_.counters(), renewals_, link_.messages()}; }

  /// The live nodes, sorted by Hash()(address), and the same on all nodes but for moments. A dead
  /// node leaves within three epochs.
  const std::vector<Peer>& members() const { return roster_.members(); }
  bool is_member(const Peer& peer) const { return roster_.contains(peer); }
  void on_members_changed(Roster::Listener listener) { roster_.on_change(std::move(listener)); }
  /// Replaces those of the options.
  void set_seeds(std::vector<Address> seeds) { rounds_.set_seeds(std::move(seeds)); }
  void set_racks(Racks racks) { budget_.set_racks(std::move(racks)); }

  /// Own demand is about to grow by this many pages. They are not offered for that long.
  void expect_demand(size_t pages, Duration within) { offer_.expect_demand(pages, within); }
  /// Programs outside the node may take this many pages in the next second.
  void expect_growth(size_t pages) { offer_.expect_growth(pages); }
  /// While draining, the node takes no pages, and parts with those that it hosts.
  void drain(bool draining) { offer_.drain(draining); }
  void limit_hosted(std::optional<size_t> pages, Surplus surplus = Surplus::give_back) {
    offer_.limit_hosted(pages, surplus);
  }
  bool draining() const { return offer_.draining(); }

 private:
  std::pair<Summary, size_t> report(Age cutoff) override;
  void planned(const Plan& plan) override;
  uint64_t inherited_epoch() override { return budget_.admission()->inherited_epoch(); }
  void renew();

  Timers& timers_;
  Pace pace_;
  bool lend_;
  ControlLink link_;
  Roster roster_;
  Offer offer_;
  Budget budget_;
  Vacancies vacancies_;
  Rounds rounds_;
  Plan plan_;
  Timer renew_;
  uint64_t renewals_ = 0;
};

}  // namespace pagelend
