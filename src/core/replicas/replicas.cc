#include "core/replicas/replicas.h"

namespace pagelend {
namespace {

/// After a lender's last word, or the last use of one of its replicas.
constexpr Duration kKeptFor = 30s;
constexpr size_t kDroppedAtOnce = 512;
constexpr size_t kMaxDeferred = 512;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

Replicas::Replicas(Context& context, Memory& memory, std::function<uint32_t()> room)
    : Guest(memory, Rank::replicas),
      context_(context),
      memory_(memory),
      room_(std::move(room)),
      keep_free_(memory.limit()),
      pages_(context.timers, memory, HostedPages::Kind::replicas),
      tidy_(context.timers, [this] { tidy(); }) {
  Router& router = context.router;
  router.on<ReplicaChanges>(std::bind_front(&Replicas::take, this));
  router.on<WithdrawnPages>(std::bind_front(&Replicas::take, this));
  stripes_.settled = [this] { answer_deferred(); };
  router.on<OrphanReplicas>([this](const Peer&, auto& news, Bytes) { adopt(news); });
  router.on<EndMirror>([this](const Peer& from, const EndMirror& end, Bytes) {
    const auto found = mirrors_.find(end.mirror);
    if (found == mirrors_.end() || found->second.lender != from) return;
    const auto has_orphans = [this](const SetId& set) { return orphans_.contains(set); };
    if (std::ranges::any_of(found->second.sets, has_orphans)) return;
    found->second.expires = context_.now();
    tidy_.soon();
  });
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

size_t Replicas::room_beside(size_t free) const {
  return memory_.room_to_host() - std::min(free + stripes_.table_pages(), memory_.room_to_host());
}

HostedPages* Replicas::serve(const SetId& set) {
  const auto found = mirror_of_.find(set);
  if (found == mirror_of_.end()) return nullptr;
  mirrors_.at(found->second).expires = context_.now() + kKeptFor;
  if (const auto orphans = orphans_.find(set); orphans != orphans_.end()) {
    orphans->second.expires = context_.now() + kKeptFor;
  }
  return &pages_;
}

const Peer* Replicas::lender_of(const SetId& set) const {
  const auto found = mirror_of_.find(set);
  return found == mirror_of_.end() ? nullptr : &mirrors_.at(found->second).lender;
}

bool Replicas::enter(Held& held, uint64_t mirror, const HostedPages::Key& key) {
  if (mirror_of_.try_emplace(key.set, mirror).first->second != mirror) return false;
  held.sets.insert(key.set);
  if (const auto orphans = orphans_.find(key.set); orphans != orphans_.end())
    orphans->second.runs[key.index / kRunPages] &= ~bit_of(key.index);
  return true;
}

void Replicas::tell_state(Held& held, uint64_t mirror, size_t takes) {
  MirrorState state{.mirror = mirror, .takes = static_cast<uint32_t>(takes), .room = room_()};
  std::erase_if(held.sets, [&](const SetId& set) {
    const size_t pages = pages_.size(set) + stripes_.size(set);
    state.pages += static_cast<uint32_t>(pages);
    return pages == 0 && mirror_of_.erase(set) > 0;
  });
  context_.router.send(held.lender, state);
}

void Replicas::take(const Peer& from, const ReplicaChanges& message, Bytes payload) {
  Held& held = mirrors_.try_emplace(message.mirror, Held{.lender = from}).first->second;
  if (held.lender != from) return;
  held.expires = context_.now() + kKeptFor;
  tidy_.no_later_than(held.expires);
  stripes_.heard(from);
  size_t vacated = 0;
  for (const auto& [set, index, kind] : message.changes) {
    const size_t bytes = kind == ReplicaChanges::Kind::forget ? 0 : memory_.hosted_page_bytes();
    if (payload.size() < bytes || set == Stripes::kSet) return;
    const Bytes page = std::exchange(payload, payload.subspan(bytes)).first(bytes);
    pages_.erase({set, index});
    if (kind != ReplicaChanges::Kind::add) {
      stripes_.take_out({set, index}, page);
      vacated += page.empty() ? 0 : 1;
    } else if (!enter(held, message.mirror, {set, index})) {
      return;
    } else if (Mirror{.id = message.mirror}.folds()) {
      stripes_.add(from, message.rack, {set, index}, page, spare());
    } else if (spare() > 0) {
      pages_.put({set, index}, page, 0);
    }
  }
  tell_state(held, message.mirror, spare() + vacated);
}

bool Replicas::defer(Deferred deferred) {
  if (deferred_.size() == kMaxDeferred) return false;
  std::erase_if(deferred.pages, [&](PageIndex index) {
    stripes_.rebuild({deferred.set, index});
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
  if (!mirror_of_.contains(news.set)) return;
  auto& [expires, runs] = orphans_[news.set];
  for (const PageIndex index : news.pages) runs[index / kRunPages] |= 1U << index % kRunPages;
  expires = context_.now() + kKeptFor;
  tidy_.no_later_than(expires);
}

bool Replicas::drop_orphans() {
  for (auto each = orphans_.begin(); each != orphans_.end(); ++each) {
    auto& [expires, runs] = each->second;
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

void Replicas::tidy() {
  if (drop_orphans()) return tidy_.start_in(kBetweenSlices);
  if (pages_.size() > allowed()) {
    drop_outermost(std::min(pages_.size() - allowed(), kDroppedAtOnce));
    return tidy_.start_in(kBetweenSlices);
  }
  for (auto each = mirrors_.begin(); each != mirrors_.end(); ++each) {
    auto& [lender, expires, sets] = each->second;
    if (expires > context_.now()) {
      tidy_.no_later_than(expires);
      continue;
    }
    if (sets.empty()) {
      mirrors_.erase(each);
    } else if (pages_.erase_some(*sets.begin(), kDroppedAtOnce) &&
               stripes_.erase_some(*sets.begin(), kDroppedAtOnce)) {
      mirror_of_.erase(sets.extract(sets.begin()).value());
    }
    return tidy_.start_in(kBetweenSlices);
  }
}

}  // namespace pagelend
