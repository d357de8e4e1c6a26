#include "core/lender/lapsed_sets.h"

namespace pagelend {
namespace {

/// Two notices at most. A lender of 64 GB is through in a few seconds.
constexpr size_t kRunsInSlice = 16;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

LapsedSets::LapsedSets(Timers& timers, HostedPages& pages, Tell tell_dropped)
    : timers_(timers),
      pages_(pages),
      tell_dropped_(std::move(tell_dropped)),
      timer_(timers, [this] { tell_some(); }) {
  pages.erasing = [this](const HostedPages::Key& key) {
    const auto lapsed = lapsed_.find(key.set);
    if (lapsed != lapsed_.end()) lapsed->second.gone[key.index / kRunPages] |= bit_of(key.index);
  };
}

bool LapsedSets::add(const SetId& set) {
  return lapsed_.try_emplace(set, Lapsed{.since = timers_.now()}).second;
}

bool LapsedSets::revive(const SetId& set) {
  auto entry = lapsed_.extract(set);
  if (entry.empty()) return false;
  untold_.emplace(set, std::move(entry.mapped().gone));
  timer_.soon();
  return true;
}

void LapsedSets::forget(const SetId& set) {
  lapsed_.erase(set);
  untold_.erase(set);
}

size_t LapsedSets::pages(Duration lapsed_for) const {
  size_t pages = 0;
  for (const auto& [set, lapsed] : lapsed_) {
    if (lapsed.since + lapsed_for <= timers_.now()) pages += pages_.size(set);
  }
  return pages;
}

std::optional<HostedPages::Key> LapsedSets::next_to_go(Duration lapsed_for) {
  for (auto& [set, lapsed] : lapsed_) {
    if (lapsed.since + lapsed_for > timers_.now()) continue;
    if (pages_.mask(set, lapsed.going) == 0) lapsed.going = pages_.last_run(set).value_or(0);
    if (const RunMask left{lapsed.going, pages_.mask(set, lapsed.going)}; left.pages != 0)
      return {{set, *left}};
  }
  return std::nullopt;
}

void LapsedSets::tell_some() {
  if (untold_.empty()) return;
  auto& [set, gone] = *untold_.begin();
  for (const uint32_t run : gone.runs(0, kRunsInSlice)) {
    for (const PageIndex index : RunMask{run, gone[run] & ~pages_.mask(set, run)})
      tell_dropped_({set, index});
    gone.erase(run);
  }
  if (gone.empty()) untold_.erase(untold_.begin());
  if (!untold_.empty()) timer_.start_in(kBetweenSlices);
}

}  // namespace pagelend
