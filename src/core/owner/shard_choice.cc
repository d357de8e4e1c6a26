#include "core/owner/shard_choice.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kPeriod = 50ms;
/// Fewer pages a second leave the loop idle, so something else has made the reads late.
constexpr double kLeastRate = 5000;
/// Trying shards costs a push for each page, and going back to them costs nothing.
constexpr int kDoubtsToTry = 4;
constexpr int kDoubtsToLeave = 6;
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 1min;

}  // namespace

bool ShardChoice::is_due(Time now) const { return now >= period_.began + kPeriod; }

// While lenders are being filled the rate proves nothing, unless the disk is keeping up.
void ShardChoice::review(Time now, bool may_borrow) {
  const Period past = std::exchange(period_, {now});
  const double rate = static_cast<double>(past.read + past.fetched) * 1s / (now - past.began);
  const bool reads_queue = 2 * past.late > past.read;
  const bool doubts = prefers_shards()
                          ? rate < to_beat_ && (past.fetched >= 3 * past.read || !reads_queue)
                          : reads_queue && rate >= kLeastRate && may_borrow && now >= rests_until_;
  doubts_ = doubts ? doubts_ + 1 : 0;
  best_rate_ = doubts_ > 1 ? std::max(best_rate_, rate) : rate;
  if (doubts_ < (prefers_shards() ? kDoubtsToLeave : kDoubtsToTry)) return;
  doubts_ = 0;
  // A job that has merely paused says nothing against shards.
  if (prefers_shards() && best_rate_ >= kLeastRate) {
    rest_ = std::clamp(2 * rest_, kShortestRest, kLongestRest);
    rests_until_ = now + rest_;
  }
  to_beat_ = prefers_shards() ? 0 : best_rate_;
}

}  // namespace pagelend
