#include "core/lender/lapsed_sets.h"

namespace pagelend {
namespace {

/// Two notices at most. A lender of 64 GB is through in a few seconds.
constexpr size_t kRunsInSlice = 16;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

bool LapsedSets::add(const SetId& set) {
  const auto [entry, is_new] = lapsed_.try_emplace(set);
  if (!is_new) return false;
  auto& [runs, end, since] = entry->second;
  since = timers_.now();
  runs = pages_.runs(set, SIZE_MAX);
  std::ranges::sort(runs, {}, &RunMask::run);
  end = runs.size();
  return true;
}

bool LapsedSets::revive(const SetId& set) {
  auto entry = lapsed_.extract(set);
  if (entry.empty()) return false;
  untold_.emplace(set, std::move(entry.mapped().runs));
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
    if (lapsed.end > 0 && lapsed.since + lapsed_for <= timers_.now()) pages += pages_.size(set);
  }
  return pages;
}

std::optional<HostedPages::Key> LapsedSets::next_to_go(Duration lapsed_for) {
  for (auto& [set, lapsed] : lapsed_) {
    if (lapsed.since + lapsed_for > timers_.now()) continue;
    for (; lapsed.end > 0; --lapsed.end) {
      const uint32_t run = lapsed.runs[lapsed.end - 1].run;
      if (const uint32_t left = pages_.mask(set, run); left != 0) {
        return {{set, run * kRunPages + static_cast<PageIndex>(std::countr_zero(left))}};
      }
    }
  }
  return std::nullopt;
}

void LapsedSets::tell_some() {
  if (untold_.empty()) return;
  auto& [set, runs] = *untold_.begin();
  for (size_t turns = std::min(kRunsInSlice, runs.size()); turns > 0; --turns, runs.pop_back()) {
    const auto [run, had] = runs.back();
    for (uint32_t gone = had & ~pages_.mask(set, run); gone != 0; gone &= gone - 1) {
      tell_dropped_({set, run * kRunPages + static_cast<PageIndex>(std::countr_zero(gone))});
    }
  }
  if (runs.empty()) untold_.erase(untold_.begin());
  if (!untold_.empty()) timer_.start_in(kBetweenSlices);
}

}  // namespace pagelend
