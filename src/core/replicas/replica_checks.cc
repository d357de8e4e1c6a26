// No replica stays for lack of a message. A mirror compares its replicas with their lender. Of
// those that the lender no longer answers for, it asks the owner, or becomes the provider if they
// are shared.

#include "core/replicas/replicas.h"

namespace pagelend {
namespace {

/// A lender that does not answer is lost after one to three of these.
constexpr Duration kBetweenFirstChecks = 80ms;
constexpr unsigned kFirstChecks = 4;
/// 500 MB/s.
constexpr Duration kBetweenInheritedRuns = 500us;

}  // namespace

uint32_t Replicas::orphans_in(const SetId& set, uint32_t run) const {
  const auto orphans = orphans_.find(set);
  if (orphans == orphans_.end()) return 0;
  const auto found = orphans->second.runs.find(run);
  return found == orphans->second.runs.end() ? 0 : found->second;
}

// Sets take turns, since the first may be added again before the last is reached.
std::optional<MirrorsList::Run> Replicas::next_of(Walk& walk) const {
  constexpr size_t kRunsInSlice = 256;
  while (walk.runs.empty() || !origins_.contains(walk.set)) {
    if (!walk.rest || !origins_.contains(walk.set)) {
      if (walk.sets.empty()) {
        walk = {};
        return std::nullopt;
      }
      const auto next = walk.sets.upper_bound(walk.set);
      walk.set = walk.sets.extract(next != walk.sets.end() ? next : walk.sets.begin()).value();
      walk.rest = 0;
    }
    walk.runs = pages_.runs(walk.set, kRunsInSlice, *walk.rest);
    std::ranges::copy(stripes_.runs(walk.set, kRunsInSlice, *walk.rest),
                      std::back_inserter(walk.runs));
    std::ranges::sort(walk.runs, {}, &RunMask::run);
    walk.runs.resize(std::min(walk.runs.size(), kRunsInSlice));
    walk.rest = walk.runs.empty() ? std::nullopt : std::optional(walk.runs.back().run + 1);
  }
  const uint32_t run = walk.runs.back().run;
  walk.runs.pop_back();
  return {{walk.set, {run, mask(walk.set, run)}}};
}

void Replicas::list(const Held& held) {
  to_list_.sets.insert(held.sets.begin(), held.sets.end());
  list_.no_later_than(context_.now() + MirrorsList::kInterval);
}

void Replicas::list_some() {
  std::map<uint64_t, std::vector<MirrorsList::Run>> lists;
  for (size_t left = MirrorsList::kUsualRuns; auto run = next_of(to_list_);) {
    run->pages.pages &= ~orphans_in(run->set, run->pages.run);
    if (run->pages.pages != 0) lists[origins_.at(run->set).mirror].push_back(*run);
    if (--left > 0) continue;
    list_.start_in(MirrorsList::kInterval);
    break;
  }
  for (auto& [mirror, runs] : lists)
    context_.router.send(mirrors_.at(mirror).lender, MirrorsList{mirror, false, std::move(runs)});
}

void Replicas::compare(const Peer& from, const LendersList& list) {
  const auto held = mirrors_.find(list.mirror);
  if (held == mirrors_.end() || held->second.lender != from ||
      list.runs.size() > LendersList::kMaxRuns)
    return;
  MirrorsList answer{.mirror = list.mirror, .is_answer = true};
  for (auto [set, pages] : list.runs) {
    if (!list.is_answer) {
      pages.pages &= ~mask(set, pages.run) | orphans_in(set, pages.run);
      if (pages.pages != 0) answer.runs.push_back({set, pages});
    } else if (held->second.sets.contains(set)) {
      pages.pages &= ~orphans_in(set, pages.run);
      for (const PageIndex index : pages) erase({set, index});
    }
  }
  if (!answer.runs.empty()) context_.router.send(from, answer);
}

void Replicas::check() {
  const Time now = context_.now();
  for (auto& [mirror, held] : mirrors_) {
    if (held.expires <= now || held.sets.empty()) continue;
    if (held.next_check <= now) check_lender(mirror, held);
    check_.no_later_than(held.next_check);
  }
  for (auto& [set, orphans] : orphans_) {
    if (orphans.next_check <= now) {
      orphans.next_check = now + Mirrors::kBetweenReviews;
      ask_owner(set);
    }
    check_.no_later_than(orphans.next_check);
  }
}

// A lender that has ended this mirror says so again.
void Replicas::check_lender(uint64_t mirror, Held& held) {
  const bool was_lost = std::exchange(held.is_lost, host_.is_lost(held.lender));
  const bool is_early = !held.is_lost && ++held.checks <= kFirstChecks;
  held.next_check = context_.now() + (is_early ? kBetweenFirstChecks : Mirrors::kBetweenReviews);
  if (!held.is_lost) return context_.router.send(held.lender, state_of(mirror));
  for (const SetId& set : held.sets) {
    ask_owner(set);
    if (was_lost || !shared_set_of(set)) continue;
    to_inherit_.sets.insert(set);
    if (!inherit_.running()) inherit_.soon();
  }
}

// The next daemon at that address answers for it.
void Replicas::ask_owner(const SetId& set) {
  const auto found = origins_.find(set);
  if (found == origins_.end() || size(set) == 0) return;
  const auto& [mirror, owner] = found->second;
  if (owner == Peer{}) return;
  context_.router.send({owner.address}, LeaseLapsed{Mirror{.id = mirror}.name_of(set), mirror,
                                                    mirrors_.at(mirror).lender});
}

// Whoever waits for a rebuilt page comes first.
void Replicas::inherit_some() {
  inherit_.start_in(kBetweenInheritedRuns);
  if (!deferred_.empty()) return;
  if (!dropped_runs_.empty()) {
    const auto [set, run] = dropped_runs_.extract(dropped_runs_.begin()).value();
    inherit(set, run);
  } else if (const auto run = next_of(to_inherit_); !run) {
    inherit_.cancel();
  } else if (mirrors_.at(origins_.at(run->set).mirror).is_lost) {
    inherit(run->set, run->pages.run);
  } else {
    to_inherit_.runs.clear();
    to_inherit_.rest.reset();
  }
}

void Replicas::inherit(const SetId& set, uint32_t run) {
  const std::optional<SetId> shared = shared_set_of(set);
  const RunMask pages{run, mask(set, run)};
  const auto later = [&] { return [this, set, run] { inherit(set, run); }; };
  if (!shared || !host_.can_inherit() || defers(set, pages, std::identity(), later)) return;
  std::vector<std::byte> page;
  for (const PageIndex index : pages) {
    if (!pages_.contains({set, index})) continue;
    pages_.copy({set, index}, page);
    pages_.erase({set, index});
    host_.inherit({*shared, index}, page);
  }
}

}  // namespace pagelend
