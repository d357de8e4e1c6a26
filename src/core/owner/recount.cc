#include "core/owner/recount.h"

namespace pagelend {
namespace {

/// A pass through 90 GB takes one to six seconds.
constexpr size_t kPagesInSlice = 8192;
constexpr Duration kBetweenSlices = 500us;
/// Where news keeps getting lost, one pass follows another.
constexpr int kMostEpochsOfStrays = 8;

}  // namespace

void Recount::doubt(const Peer& lender, PageIndex end) {
  end_ = end;
  if (!doubted_.contains(lender)) waiting_.insert(lender);
  timer_.no_later_than(context_.now() + kBetweenSlices);
}

// Each lender is heard in one and a half epochs, and one with strays in every epoch.
bool Recount::may_explain_strays() {
  const Time now = context_.now();
  if (std::exchange(strays_seen_, now) + 3 * epoch_ < now) strays_since_ = now;
  return now < strays_since_ + (timer_.running() ? kMostEpochsOfStrays * epoch_ : epoch_ * 3 / 2);
}

void Recount::list_some() {
  if (doubted_.empty()) doubted_.swap(waiting_);
  std::map<Peer, std::vector<RunMask>> lists;
  const size_t end = std::min(next_ + kPagesInSlice, end_);
  for (size_t listed = 0; next_ < end && listed < ExpectedPages::kMaxRuns; next_ += kRunPages) {
    const auto run = static_cast<uint32_t>(next_ / kRunPages);
    for (const PageIndex index : RunMask{run, ~0U}) {
      const Peer* lender = copies_.at_lender(index).first;
      if (lender == nullptr || !doubted_.contains(*lender)) continue;
      std::vector<RunMask>& runs = lists[*lender];
      if (runs.empty() || runs.back().run != run) {
        runs.push_back({.run = run});
        ++listed;
      }
      runs.back().pages |= bit_of(index);
    }
  }
  for (auto& [lender, runs] : lists)
    context_.router.send(lender, ExpectedPages{set_, std::move(runs)});
  if (next_ >= end_) {
    next_ = 0;
    doubted_.clear();
  }
  if (!doubted_.empty() || !waiting_.empty()) timer_.start_in(kBetweenSlices);
}

}  // namespace pagelend
