#include "core/replicas/replicas.h"

namespace pagelend {
namespace {

constexpr Duration kUsualSilence = Mirrors::kBetweenReviews * 9 / 8;
constexpr size_t kDroppedAtOnce = 512;
/// Two for each of a thousand owners, and more places that only faults get.
constexpr size_t kMaxDeferred = 2048;
constexpr size_t kMaxDeferredForFaults = 512;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

Replicas::Replicas(Context& context, Memory& memory, Host& host)
    : Guest(memory, Rank::replicas),
      context_(context),
      memory_(memory),
      host_(host),
      keep_free_(memory.limit()),
      pages_(context.timers, memory, HostedPages::Kind::replicas),
      tidy_(context.timers, [this] { tidy(); }) {
  Router& router = context.router;
  router.on<ReplicaChanges>(std::bind_front(&Replicas::take, this));
  router.on<WithdrawnPages>(std::bind_front(&Replicas::take, this));
  stripes_.is_lost = [this](const Peer& lender) { return host_.is_lost(lender); };
  stripes_.settled = [this] { answer_deferred(); };
  router.on<OrphanReplicas>([this](const Peer&, auto& news, Bytes) { adopt(news); });
  router.on<EndMirror>([this](const Peer& from, auto& message, Bytes) { end(from, message); });
  router.on<LendersList>([this](const Peer& from, auto& list, Bytes) { compare(from, list); });
}

void Replicas::end(const Peer& from, const EndMirror& message) {
  const auto found = mirrors_.find(message.mirror);
  if (found == mirrors_.end()) return;
  Held& held = found->second;
  tidy_.soon();
  for (const SetId& set : message.sets) {
    const SetId name = Mirror{.id = message.mirror}.name_of(set);
    if (!held.sets.contains(name) || origins_.at(name).owner.address != from.address) continue;
    orphans_.erase(name);
    ended_.insert(name);
  }
  if (!message.sets.empty() || held.lender != from) return;
  const auto has_orphans = [this](const SetId& set) { return orphans_.contains(set); };
  if (std::ranges::any_of(held.sets, has_orphans)) return list(held);  // The others go.
  held.expires = context_.now();
}

void Replicas::give_way() {
  const size_t pages = memory_.replicas();
  if (pages == 0) return;
  drop_outermost(pages - std::min(pages, memory_.free()));
  if (pages_.size() > allowed()) tidy_.soon();
}

void Replicas::keep_free(size_t from_new, size_t from_all) {
  keep_free_from_new_ = from_new;
  keep_free_ = from_all;
  if (pages_.size() > allowed()) tidy_.soon();
}

size_t Replicas::room_beside(size_t free, size_t more) const {
  const size_t room = memory_.room_to_host() + more;
  return room - std::min(free + stripes_.table_pages(), room);
}

HostedPages* Replicas::serve(const SetId& set) {
  const auto found = origins_.find(set);
  if (found == origins_.end()) return nullptr;
  mirrors_.at(found->second.mirror).expires = context_.now() + kKeptFor;
  if (const auto orphans = orphans_.find(set); orphans != orphans_.end()) {
    orphans->second.expires = context_.now() + kKeptFor;
  }
  return &pages_;
}

const Peer* Replicas::lender_of(const SetId& set) const {
  const auto found = origins_.find(set);
  return found == origins_.end() ? nullptr : &mirrors_.at(found->second.mirror).lender;
}

std::optional<SetId> Replicas::shared_set_of(const SetId& set) const {
  const auto found = origins_.find(set);
  if (found == origins_.end() || found->second.owner != Peer{}) return std::nullopt;
  return Mirror{.id = found->second.mirror}.name_of(set);
}

bool Replicas::enter(Held& held, uint64_t mirror, const HostedPages::Key& key) {
  if (origins_.try_emplace(key.set, Origin{mirror}).first->second.mirror != mirror) return false;
  ended_.erase(key.set);
  held.sets.insert(key.set);
  if (const auto orphans = orphans_.find(key.set); orphans != orphans_.end())
    orphans->second.runs[key.index / kRunPages] &= ~bit_of(key.index);
  return true;
}

MirrorState Replicas::state_of(uint64_t mirror) const {
  MirrorState state{.mirror = mirror,
                    .takes = static_cast<uint32_t>(spare(host_.forsaken())),
                    .room = host_.room_to_tell()};
  for (const SetId& set : mirrors_.at(mirror).sets) state.pages += static_cast<uint32_t>(size(set));
  return state;
}

void Replicas::take(const Peer& from, const ReplicaChanges& message, Bytes payload) {
  Held& held = mirrors_.try_emplace(message.mirror, Held{.lender = from}).first->second;
  if (held.lender.address != from.address) return;
  // The next daemon there knows this mirror's id only if it has inherited the pages.
  if (std::exchange(held.lender, from) != from) {
    for (const SetId& set : held.sets) stripes_.set_lender(set, from);
  }
  held.expires = context_.now() + kKeptFor;
  tidy_.no_later_than(held.expires);
  held.next_check = context_.now() + kUsualSilence;
  held.checks = 0;
  held.is_lost = false;
  check_.no_later_than(held.next_check);
  if (!payload.empty() && spare() < kMaxPagesInMessage && spare(host_.forsaken()) > 0)
    host_.drop_forsaken();
  uint32_t vacated = 0;
  auto owner = message.owners.begin();
  for (const auto& [set, index, kind] : message.changes) {
    const size_t bytes = kind == ReplicaChanges::Kind::forget ? 0 : memory_.hosted_page_bytes();
    if (payload.size() < bytes || set == Stripes::kSet) return;
    const Bytes page = std::exchange(payload, payload.subspan(bytes)).first(bytes);
    pages_.erase({set, index});
    if (kind != ReplicaChanges::Kind::add) {
      stripes_.take_out({set, index}, page);
      vacated += page.empty() ? 0 : 1;
      continue;
    }
    if (owner == message.owners.end() || !enter(held, message.mirror, {set, index})) return;
    origins_.at(set).owner = *owner++;
    if (Mirror{.id = message.mirror}.folds()) {
      stripes_.add(from, message.rack, {set, index}, page, spare());
    } else if (spare() > 0) {
      pages_.put({set, index}, page, 0);
    }
  }
  // Readers may still ask for a shared set's orphans by this name.
  std::erase_if(held.sets, [&](const SetId& set) {
    return size(set) == 0 && !orphans_.contains(set) && origins_.erase(set) > 0;
  });
  MirrorState state = state_of(message.mirror);
  state.takes += vacated;
  // One difference may be news that is on its way.
  if (!message.count.empty()) {
    held.differences = message.count.front() == state.pages ? 0 : held.differences + 1;
    state.wants_list = held.differences > 0 && held.differences % 2 == 0;
  }
  if (state.wants_list) list(held);
  context_.router.send(from, state);
}

bool Replicas::defer(Deferred deferred, bool is_urgent) {
  if (deferred_.size() >= kMaxDeferred + (is_urgent ? kMaxDeferredForFaults : 0)) return false;
  std::erase_if(deferred.pages, [&](PageIndex index) {
    stripes_.rebuild({deferred.set, index}, is_urgent);
    return !stripes_.is_rebuilding({deferred.set, index});
  });
  if (deferred.pages.empty()) return false;
  deferred_.push_back(std::move(deferred));
  return true;
}

void Replicas::answer_deferred() {
  answering_ = true;
  for (Deferred& each : std::exchange(deferred_, {})) {
    while (!each.pages.empty() && !stripes_.is_rebuilding({each.set, each.pages.back()}))
      each.pages.pop_back();
    each.pages.empty() ? each.answer() : deferred_.push_back(std::move(each));
  }
  answering_ = false;
}

void Replicas::erase(const HostedPages::Key& key) {
  if (key.set == Stripes::kSet) return stripes_.dissolve(key.index);
  if (!pages_.erase(key)) stripes_.take_out(key);
}

void Replicas::drop_outermost(size_t pages) {
  for (auto key = pages_.outermost(); key && pages-- > 0; key = pages_.outermost()) erase(*key);
}

void Replicas::adopt(const OrphanReplicas& news) {
  if (!origins_.contains(news.set)) return;
  auto& [expires, runs, next_check] =
      orphans_
          .try_emplace(news.set, Orphans{.next_check = context_.now() + Mirrors::kBetweenReviews})
          .first->second;
  for (const PageIndex index : news.pages) runs[index / kRunPages] |= 1U << index % kRunPages;
  expires = context_.now() + kKeptFor;
  tidy_.no_later_than(expires);
  check_.no_later_than(next_check);
  if (!shared_set_of(news.set)) return;
  for (const PageIndex index : news.pages) dropped_runs_.emplace(news.set, index / kRunPages);
  if (!inherit_.running()) inherit_.soon();
}

bool Replicas::drop_orphans() {
  for (auto each = orphans_.begin(); each != orphans_.end(); ++each) {
    auto& [expires, runs, next_check] = each->second;
    if (expires > context_.now()) {
      tidy_.no_later_than(expires);
      continue;
    }
    for (size_t turns = kDroppedAtOnce / kRunPages; turns > 0 && !runs.empty(); --turns) {
      const auto run = runs.extract(runs.begin());
      for (const PageIndex index : RunMask{run.key(), run.mapped()}) erase({each->first, index});
    }
    if (runs.empty()) orphans_.erase(each);
    return true;
  }
  return false;
}

bool Replicas::erase_some(const SetId& set) {
  return pages_.erase_some(set, kDroppedAtOnce) && stripes_.erase_some(set, kDroppedAtOnce);
}

void Replicas::tidy() {
  if (drop_orphans()) return tidy_.start_in(kBetweenSlices);
  if (!ended_.empty()) {
    if (erase_some(*ended_.begin())) ended_.erase(ended_.begin());
    return tidy_.start_in(kBetweenSlices);
  }
  if (pages_.size() > allowed()) {
    drop_outermost(std::min(pages_.size() - allowed(), kDroppedAtOnce));
    return tidy_.start_in(kBetweenSlices);
  }
  for (auto each = mirrors_.begin(); each != mirrors_.end(); ++each) {
    const Time expires = each->second.expires;
    std::set<SetId>& sets = each->second.sets;
    if (expires > context_.now()) {
      tidy_.no_later_than(expires);
      continue;
    }
    if (sets.empty()) {
      mirrors_.erase(each);
    } else if (erase_some(*sets.begin())) {
      origins_.erase(sets.extract(sets.begin()).value());
    }
    return tidy_.start_in(kBetweenSlices);
  }
}

}  // namespace pagelend
