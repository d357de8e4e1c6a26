#include "core/epochs/epochs.h"

namespace pagelend {

Duration default_epoch(uint64_t memory_bytes) {
  return memory_bytes <= uint64_t{1} << 30U ? Duration(500ms) : 2s;
}

Epochs::Epochs(Context& context, Memory& memory, ResidentSet& resident, Lender& lender,
               EpochOptions options)
    : timers_(context.timers),
      pace_{options.epoch},
      lend_(options.lend),
      link_(context, options.epoch),
      roster_(context.self),
      offer_(context.timers, options.epoch, memory, resident, lender, options.lend,
             options.link_gbps, [this](size_t room) { vacancies_.announce(room); }),
      budget_(context, options.epoch, memory.limit(), roster_, options.lend),
      vacancies_(context, link_, pace_, roster_,
                 [this](const Peer& peer, size_t room) { budget_.offered(peer, room); }),
      rounds_(context, link_, pace_, roster_, std::move(options.seeds), *this),
      renew_(context.timers, [this] { renew(); }) {
  set_racks(options.racks);
  lender.find_members_by([this](const Address& address) { return roster_.find(address); });
}

Peer Epochs::coordinator() const {
  const Peer* member = roster_.find(plan_.round.coordinator);
  return member != nullptr ? *member : Peer{plan_.round.coordinator};
}

std::pair<Summary, size_t> Epochs::report(Age cutoff) {
  Summary summary = offer_.review(cutoff);
  if (lend_) {
    summary.demand = PackedAges::of(budget_.report());
    summary.needs = PackedAges::of(budget_.needs()->report(timers_.now()));
    summary.starved = budget_.admission()->report(timers_.now());
    summary.oldest_running = budget_.admission()->oldest_running();
    summary.users = budget_.admission()->users();
    const bool borrows = summary.demand.unpack().total() + summary.needs.unpack().total() > 0 ||
                         summary.oldest_running != kLastRank;
    summary.borrowers_own = borrows ? summary.free : 0;
    budget_.leave_out(summary.borrowers_own, borrows ? offer_.weight() : 0);
  }
  return {summary, offer_.weight()};
}

void Epochs::planned(const Plan& plan) {
  plan_ = plan;
  offer_.set_shortage(plan.totals.shortage);
  offer_.set_stale_from(plan.relief.stale_from);
  if (lend_) budget_.adopt(plan_);
  if (plan.totals.demand > plan.totals.free)
    offer_.make_room(plan.totals.demand - plan.totals.free);
  if (plan.totals.stale > 0 || plan.cutoff < kAgeBuckets) {
    const bool in_bulk = plan.relief.served_in_turn_below > 0;
    offer_.make_sleepers_give_way(in_bulk ? SIZE_MAX : 2 * plan.totals.demand);
  }
  renew_.start_in(pace_.renewal());
}

void Epochs::renew() {
  ++renewals_;
  offer_.review(plan_.cutoff);
  if (lend_) budget_.adopt(plan_);
  renew_.start_in(pace_.epoch);
}

}  // namespace pagelend
