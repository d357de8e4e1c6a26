#include "core/directory/hints.h"

namespace pagelend {
namespace {

/// How long the lack of a holder is believed, while a shard is being loaded and otherwise.
constexpr Duration kTrustChanging = 2ms;
constexpr Duration kTrustSteady = 100ms;
/// So that readers which wait for one load ask its home 10,000 times a second at most.
constexpr Duration kTrustForEachReader = 100us;
/// Longer than a home takes to check a doubt.
constexpr Duration kRefutedFor = 250ms;
constexpr Duration kBetweenDoubts = 10ms;

}  // namespace

Hints::Hints(Context& context, Links& links, const Homes& homes, DirectoryCounters& counters,
             Duration epoch, const SetId& set, const Label& label, uint32_t reader,
             std::function<bool()> can_copy)
    : context_(context),
      links_(links),
      homes_(homes),
      counters_(counters),
      epoch_(epoch),
      layout_(set),
      label_(label),
      reader_(reader),
      can_copy_(std::move(can_copy)),
      shards_(layout_.shards()) {}

std::span<const Entries::Copy> Hints::copies(Run run) const {
  const std::span<const Entries::Copy> all = shards_[layout_.shard_of(run).number].copies;
  const size_t first = run < places_.size() ? std::min<size_t>(places_[run], all.size()) : 0;
  size_t end = first;
  while (end < all.size() && all[end].run == run) ++end;
  return all.subspan(first, end - first);
}

// Choosing the holder that this reader has asked least lets a popular run's copies even out the
// load.
std::optional<Peer> Hints::holder(Run run) const {
  const auto cost = [this](const Entries::Copy& copy) {
    return std::pair(links_.health(copy.holder), holders_.at(copy.holder).fetches);
  };
  const auto all = copies(run);
  const auto best = std::ranges::min_element(all, {}, cost);
  if (best == all.end() || links_.health(best->holder) == Health::lost) return std::nullopt;
  return best->holder;
}

std::vector<Peer> Hints::holders(Run run) const {
  std::vector<Peer> peers;
  for (const Entries::Copy& copy : copies(run)) peers.push_back(copy.holder);
  return peers;
}

std::optional<Peer> Hints::former_holder(Run run) const {
  if (const auto lost = copies(run); !lost.empty()) return lost.front().holder;
  const auto found = former_.find(run);
  return found == former_.end() ? std::nullopt : std::optional(found->second);
}

bool Hints::loading(Run run) const {
  const Known& shard = shards_[layout_.shard_of(run).number];
  return context_.now() < shard.answered + kTrustSteady &&
         std::ranges::binary_search(shard.loading, run);
}

void Hints::used(Run run, const Peer& holder) {
  const Time now = context_.now();
  if (now >= epoch_ends_) {
    fetches_before_ = std::exchange(fetches_, 0);
    epoch_ends_ = now + epoch_;
    for (auto& [peer, each] : holders_) each.fetches /= 2;
  }
  ++fetches_;
  ++holders_.at(holder).fetches;
  const Known& shard = known(run);
  if (now < shard.awaited_until) return;
  if (links_.health(holder) != Health::answering) {
    if (now > shard.answered + kBetweenDoubts) ask(run, {.doubted = holder});
  } else if (now > shard.answered + (shard.changing ? kTrustSteady : epoch_)) {
    ask(run, {});
  }
}

void Hints::refute(Run run, const Peer& holder) {
  Known& shard = known(run);
  std::vector<Entries::Copy> rest = shard.copies;
  std::erase(rest, Entries::Copy{run, holder});
  replace_copies(shard, std::move(rest));
  shard.changing = true;
  if (refuted_.try_emplace({run, holder}, context_.now() + kRefutedFor).second) {
    shard.answered = Time::min();
    ask(run, {.doubted = holder});
  }
}

void Hints::drop_guesses(Run run) {
  Known& shard = known(run);
  if (shard.guessed.empty()) return;
  std::vector<Entries::Copy> named;
  std::ranges::set_difference(shard.copies, std::exchange(shard.guessed, {}),
                              std::back_inserter(named));
  replace_copies(shard, std::move(named));
}

Duration Hints::trust_while_changing() const {
  return std::clamp(readers_ * kTrustForEachReader, kTrustChanging, kTrustSteady / 2);
}

bool Hints::inquire(Run run) {
  const Known& shard = known(run);
  if (context_.now() < shard.answered + (shard.changing ? trust_while_changing() : kTrustSteady))
    return false;
  if (context_.now() >= shard.awaited_until) ask(run, {});
  return links_.health(homes_.for_reading(layout_.shard_of(run))) == Health::answering;
}

void Hints::claim(std::vector<Run> runs) {
  const Run first = runs.front();
  ask(first, {.claims = std::move(runs)});
}

void Hints::renew_claim(Run run) {
  context_.router.send(homes_.for_reading(layout_.shard_of(run)), StillLoading{layout_.set(), run});
}

void Hints::ask(Run run, LookUp request) {
  for (const Entries::Copy& copy : copies(run)) {
    if (links_.health(copy.holder) == Health::lost) request.doubted = copy.holder;
  }
  request.shard = layout_.shard_of(run);
  request.label = label_;
  request.reader = reader_;
  request.can_copy = can_copy_();
  request.fetches = std::max(fetches_, fetches_before_);
  request.holders = static_cast<uint32_t>(holders_.size());
  const Peer home = homes_.for_reading(request.shard);
  context_.router.send(home, request);
  links_.asked(home);
  known(run).awaited_until = context_.now() + links_.patience(home);
  ++counters_.lookups;
}

void Hints::receive(const Peer& from, Entries& entries) {
  links_.heard(from);
  readers_ = entries.readers;
  const Time now = context_.now();
  std::erase_if(refuted_, [&](const auto& each) { return each.second <= now; });
  bool disputed = false;
  std::erase_if(entries.copies, [&](const Entries::Copy& copy) {
    disputed |= refuted_.contains(copy);
    return refuted_.contains(copy) || !copy.holder.boot;
  });
  Known& shard = shards_.at(entries.shard.number);
  shard.guessed.clear();
  if (!entries.settled) {
    std::ranges::sort(entries.copies);
    std::ranges::set_difference(shard.copies, entries.copies, std::back_inserter(shard.guessed));
    // A new home may not have heard from a holder that this reader knows to be there.
    for (const Entries::Copy& copy : shard.guessed) {
      if (links_.health(copy.holder) != Health::lost) entries.copies.push_back(copy);
    }
  }
  std::ranges::sort(entries.copies);
  entries.copies.erase(std::ranges::unique(entries.copies).begin(), entries.copies.end());
  std::ranges::sort(entries.loading);
  for (const Entries::Copy& copy : shard.copies) {
    if (!std::ranges::binary_search(entries.copies, copy.run, {}, &Entries::Copy::run)) {
      former_[copy.run] = copy.holder;
    }
  }
  for (const Entries::Copy& copy : entries.copies) former_.erase(copy.run);
  replace_copies(shard, std::move(entries.copies));
  shard.loading = std::move(entries.loading);
  if (!shard.loading.empty()) saw_loading_ = now;
  shard.answered = now;
  shard.awaited_until = {};
  shard.changing = disputed || !shard.loading.empty();
}

void Hints::replace_copies(Known& shard, std::vector<Entries::Copy> copies) {
  for (const Entries::Copy& copy : copies) ++holders_[copy.holder].copies;
  for (const Entries::Copy& copy : std::exchange(shard.copies, std::move(copies))) {
    if (--holders_.at(copy.holder).copies == 0) holders_.erase(copy.holder);
  }
  for (size_t at = shard.copies.size(); at-- > 0;) {
    if (const Run run = shard.copies[at].run; run < places_.size() && &known(run) == &shard)
      places_[run] = static_cast<uint16_t>(at);
  }
}

}  // namespace pagelend
