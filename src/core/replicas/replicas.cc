#include "core/replicas/replicas.h"

namespace pagelend {
namespace {

/// After a lender's last word, or the last use of one of its replicas.
constexpr Duration kKeptFor = 30s;
constexpr size_t kDroppedAtOnce = 512;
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
  router.on<PushReplicas>(
      [this](const Peer& from, auto& push, Bytes payload) { take(from, push, payload); });
  router.on<ReleaseReplicas>([this](const Peer&, const ReleaseReplicas& release, Bytes) {
    for (const PageIndex index : release.pages) pages_.erase({release.set, index});
  });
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

void Replicas::keep_free(size_t pages) {
  keep_free_ = pages;
  if (pages_.size() > allowed()) tidy_.soon();
}

size_t Replicas::allowed() const {
  return memory_.room_to_host() - std::min(keep_free_, memory_.room_to_host());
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

void Replicas::take(const Peer& from, const PushReplicas& push, Bytes payload) {
  const size_t each = memory_.hosted_page_bytes();
  if (payload.size() != push.pages.size() * each) return;
  Held& held = mirrors_.try_emplace(push.mirror, Held{.lender = from}).first->second;
  if (held.lender != from) return;
  held.expires = context_.now() + kKeptFor;
  tidy_.no_later_than(held.expires);
  for (size_t i = 0; i < push.pages.size() && pages_.size() < allowed(); ++i) {
    if (mirror_of_.try_emplace(push.set, push.mirror).first->second != push.mirror) return;
    held.sets.insert(push.set);
    pages_.put({push.set, push.pages[i]}, payload.subspan(i * each, each), 0);
    if (const auto orphans = orphans_.find(push.set); orphans != orphans_.end()) {
      orphans->second.runs[push.pages[i] / kRunPages] &= ~(1U << push.pages[i] % kRunPages);
    }
  }
  MirrorState state{.mirror = push.mirror,
                    .takes = static_cast<uint32_t>(allowed() - std::min(allowed(), pages_.size())),
                    .room = room_()};
  std::erase_if(held.sets, [&](const SetId& set) {
    state.pages += static_cast<uint32_t>(pages_.size(set));
    return pages_.size(set) == 0 && mirror_of_.erase(set) > 0;
  });
  context_.router.send(from, state);
}

void Replicas::drop_outermost(size_t pages) {
  for (auto key = pages_.outermost(); key && pages-- > 0; key = pages_.outermost()) {
    pages_.erase(*key);
  }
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
      for (uint32_t left = run.mapped(); left != 0; left &= left - 1) {
        pages_.erase(
            {each->first, run.key() * kRunPages + static_cast<PageIndex>(std::countr_zero(left))});
      }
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
    } else if (pages_.erase_some(*sets.begin(), kDroppedAtOnce)) {
      mirror_of_.erase(sets.extract(sets.begin()).value());
    }
    return tidy_.start_in(kBetweenSlices);
  }
}

}  // namespace pagelend
