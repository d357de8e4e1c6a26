#include "core/lender/leases.h"

namespace pagelend {
namespace {

constexpr size_t kPagesErasedAtOnce = 512;
constexpr Duration kBetweenSlices = 200us;
/// On top of the usual term. The new owner's first renewal takes them back.
constexpr int kTermsToTakeOver = 3;
/// The end of a lease that its owner gave up.
constexpr Time kGivenUp = Time::min();

}  // namespace

Leases::Leases(Context& context, HostedPages& pages, Duration epoch, LapsedSets::Tell tell_dropped)
    : context_(context),
      pages_(pages),
      epoch_(epoch),
      lapsed_(context.timers, pages, std::move(tell_dropped)),
      expire_(context.timers, [this] { expire(); }) {
  context.router.on<RenewLease>(
      [this](const Peer& from, const RenewLease& renewal, Bytes) { renew(from, renewal); });
}

bool Leases::extend(const SetId& set, const Peer& owner) {
  Lease& lease = leases_.try_emplace(set, Lease{.owner = owner}).first.value();
  // The next daemon at that address may have taken the set over.
  if (lease.owner.address != owner.address) return false;
  lease.owner = owner;
  lease.heard = context_.now();
  lease.end = lease.heard + term_;
  if (lapsed_.revive(set) && !lease.asleep) redating_.start(set, 0);
  expire_.no_later_than(lease.end);
  return true;
}

std::vector<Leases::Entry> Leases::all() const {
  std::vector<Entry> all;
  all.reserve(leases_.size());
  for (const auto& [set, lease] : leases_) all.push_back({set, lease.owner});
  return all;
}

const Peer* Leases::owner_of(const SetId& set) const {
  const auto found = leases_.find(set);
  return found == leases_.end() ? nullptr : &found->second.owner;
}

size_t Leases::abandon(size_t pages, Duration lapsed_for) {
  size_t dropped = 0;
  for (; dropped < pages; ++dropped) {
    const auto key = lapsed_.next_to_go(lapsed_for);
    if (!key) break;
    pages_.erase(*key);
  }
  abandoned_ += dropped;
  return dropped;
}

void Leases::renew(const Peer& owner, const RenewLease& renewal) {
  const auto found = leases_.find(renewal.set);
  const bool known = found != leases_.end() && found->second.owner.address == owner.address;
  if (renewal.pages == 0) {
    if (!known) return;
    found.value().end = kGivenUp;
    expire_.soon();
    return;
  }
  LeaseRenewed reply{.set = renewal.set};
  if (known) {
    extend(renewal.set, owner);
    renewed_by(owner, renewal.set);
    reply.compares = true;
    if (renewal.pages == RenewLease::kTakingOver) found.value().end += kTermsToTakeOver * term_;
    if (std::exchange(found.value().asleep, renewal.asleep) != renewal.asleep) {
      redating_.start(renewal.set, renewal.asleep ? kAgeBuckets - 1 : 0);
    }
    reply.pages = static_cast<uint32_t>(pages_.size(renewal.set));
    if (reply.pages > renewal.pages) {
      uint32_t& next = found.value().next_listed;
      if (next > pages_.last_run(renewal.set)) next = 0;
      reply.inventory = pages_.runs(renewal.set, LeaseRenewed::kMaxRuns, next);
      next = reply.inventory.back().run + 1;
    }
  }
  context_.router.send(owner, reply);
}

// The roster is only a hint, so a new boot in it is asked and not believed.
void Leases::lapse(const SetId& set, Lease& lease) {
  if (lapsed_.add(set)) redating_.start(set, kAgeBuckets - 1);
  lease.end = context_.now() + epoch_;
  context_.router.send(lease.owner, LeaseLapsed{set});
  const Peer* member = find_member ? find_member(lease.owner.address) : nullptr;
  if (member != nullptr && *member != lease.owner) context_.router.send(*member, LeaseLapsed{set});
}

void Leases::expire() {
  const size_t at_first = pages_.size();
  for (auto lease = leases_.begin(); lease != leases_.end();) {
    if (lease->second.end != kGivenUp && lease->second.end <= context_.now() &&
        context_.now() < lease->second.heard + kLongestSilence) {
      lapse(lease->first, lease.value());
    }
    if (lease->second.end > context_.now()) {
      expire_.no_later_than(lease->second.end);
      ++lease;
      continue;
    }
    const size_t before = pages_.size();
    const bool gone = pages_.erase_some(lease->first, kPagesErasedAtOnce);
    if (lease->second.end != kGivenUp) abandoned_ += before - pages_.size();
    if (gone) {
      lapsed_.forget(lease->first);
      lease = leases_.erase(lease);
    }
    if (!gone || at_first - pages_.size() >= kPagesErasedAtOnce)
      return expire_.no_later_than(context_.now() + kBetweenSlices);
  }
}

}  // namespace pagelend
