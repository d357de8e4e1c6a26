#include "core/owner/owner.h"

#include "core/owner/owned_set.h"

namespace pagelend {

Owner::Owner(Context& context, Memory& memory, ResidentSet& resident, Placement& placement,
             PageCipher& cipher, Duration epoch)
    : borrowing_(context, memory, placement),
      refill_(context.timers, memory, borrowing_.counters, resident),
      victim_cache_(context.timers, memory, placement, borrowing_.pushes, borrowing_.counters,
                    [this](const SetId& set, PageIndex index, Frame frame, Age age) {
                      sets_.at(set)->place(index, std::move(frame), age);
                    }),
      cipher_(cipher),
      epoch_(epoch),
      maintain_(context.timers, [this] {
        for (const auto& [id, set] : sets_) set->maintain();
        if (lent_pages() > 0) distances_.watch();
        if (!sets_.empty()) maintain_.start_in(epoch_);
      }) {
  context.router.on<DroppedPages>([this](const Peer& from, const DroppedPages& notice, Bytes) {
    const auto set = sets_.find(notice.set);
    if (set != sets_.end()) set->second->dropped(from, notice.pages);
  });
  context.router.on<MovedPages>([this](const Peer& from, const MovedPages& news, Bytes) {
    const auto set = sets_.find(news.set);
    if (set == sets_.end() || (from != news.from && from != news.to)) return;
    if (from == news.from) borrowing_.placement.heard(from, 0, 0);  // It takes no more.
    set->second->moved(news);
  });
  context.router.on<KeptPages>([this](const Peer& from, const KeptPages& news, Bytes) {
    const auto set = sets_.find(news.set);
    if (set != sets_.end()) set->second->kept(from, news);
  });
  context.router.on<AdoptedReplicas>([this](const Peer& from, const AdoptedReplicas& reply, Bytes) {
    borrowing_.links.heard(from);
    const auto set = sets_.find(reply.moved.set);
    if (set != sets_.end() && from == reply.moved.to) set->second->adopted(reply);
  });
  context.router.on<LeaseRenewed>([this](const Peer& from, const LeaseRenewed& reply, Bytes) {
    borrowing_.links.heard(from);
    const auto set = sets_.find(reply.set);
    if (set != sets_.end()) set->second->renewed(from, reply);
  });
  context.router.on<LeaseLapsed>(
      [this](const Peer& from, const LeaseLapsed& lapse, Bytes) { answer(from, lapse); });
  borrowing_.links.listeners.emplace_back([this](const Peer& lender, Health health) {
    if (health != Health::lost) return;
    for (const auto& [id, set] : sets_) set->lender_lost(lender);
  });
}

void Owner::answer(const Peer& from, const LeaseLapsed& lapse) {
  const auto set = sets_.find(lapse.set);
  Router& router = borrowing_.context.router;
  if (lapse.mirror != 0) {
    if (set == sets_.end() || !set->second->wants_replicas_of(lapse.lender))
      router.send(from, EndMirror{lapse.mirror, {lapse.set}});
  } else if (set == sets_.end()) {
    router.send(from, RenewLease{lapse.set, 0});
  } else if (!set->second->awaits_news_of(from)) {
    router.send(from, set->second->claim_at(from));
  }
}

// Taking a heap of hundreds of gigabytes over lasts seconds, so its leases are renewed first.
void Owner::succeed(const kept::Estate& earlier, uint32_t generation) {
  *eras_ = {earlier.root().the<kept::Eras>()->last_era, generation};
  for (const auto& job : earlier.root().all<kept::Job>()) {
    const auto scratch = job.newest<kept::Scratch>();
    const auto set = scratch ? scratch->newest<kept::Set>() : std::nullopt;
    if (!set) continue;
    for (const auto& [number, lender] : KeptCopies::lenders_of(*set)) {
      borrowing_.context.router.send(
          lender, RenewLease{{(*set)->id[0], (*set)->id[1]}, RenewLease::kTakingOver});
    }
  }
}

// The leases of a set that is taken over may be about to end.
std::unique_ptr<PrivateSet> Owner::open(Backing& backing) {
  const kept::Place place = backing.place();
  if (const auto set = place.earlier ? place.earlier->newest<kept::Set>() : std::nullopt) {
    maintain_.soon();
    return std::make_unique<OwnedSet>(*this, SetId{(*set)->id[0], (*set)->id[1]}, backing);
  }
  const BootId& boot = borrowing_.context.self.boot;
  maintain_.no_later_than(borrowing_.context.now() + epoch_);
  return std::make_unique<OwnedSet>(*this, SetId{boot.high, boot.low + ++last_set_}, backing);
}

void Owner::move_away(const Peer& far, const std::vector<Peer>& nearer) {
  for (const auto& [id, set] : sets_) {
    if (set->claim_at(far).pages > 0) borrowing_.context.router.send(far, PassOn{id, nearer});
  }
}

size_t Owner::lent_pages(std::map<Address, size_t>* by_lender) const {
  size_t pages = 0;
  for (const auto& [id, set] : sets_) pages += set->held_pages(by_lender);
  return pages;
}

}  // namespace pagelend
