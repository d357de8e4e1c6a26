#include "core/lender/past_moves.h"

#include "core/lender/leases.h"

namespace pagelend {
namespace {

constexpr size_t kForgottenAtOnce = 256;
constexpr Duration kBetweenSlices = 10ms;

}  // namespace

void PastMoves::add(const MovedPages& move) {
  in_order_.emplace_back(timers_.now() + Leases::kLongestSilence,
                         moves_.emplace(std::pair(move.set, move.pages.run), move));
  expire();
}

void PastMoves::forget(const SetId& set, PageIndex index) {
  for (auto [each, end] = moves_.equal_range({set, index / kRunPages}); each != end; ++each)
    each->second.pages.pages &= ~bit_of(index);
}

std::vector<MovedPages> PastMoves::of(const SetId& set, RunMask pages) const {
  std::vector<MovedPages> found;
  for (auto [each, end] = moves_.equal_range({set, pages.run}); each != end; ++each) {
    if ((each->second.pages.pages & pages.pages) != 0) found.push_back(each->second);
  }
  return found;
}

void PastMoves::expire() {
  for (size_t left = kForgottenAtOnce; !in_order_.empty(); --left, in_order_.pop_front()) {
    const auto [end, move] = in_order_.front();
    if (left == 0 || (end > timers_.now() && in_order_.size() <= most_))
      return expire_.no_later_than(std::max(end, timers_.now() + kBetweenSlices));
    moves_.erase(move);
  }
}

}  // namespace pagelend
