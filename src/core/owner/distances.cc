#include "core/owner/distances.h"

namespace pagelend {
namespace {

constexpr Duration kBetweenReviews = 50ms;
/// A queue or a busy core lets some answer through quickly in so many reviews. Distance does not.
constexpr int kReviewsToFar = 4;
/// On top of twice the nearest lender's round trip.
constexpr Duration kFurtherBy = 500us;

}  // namespace

void Distances::watch() { review_.no_later_than(borrowing_.context.now() + kBetweenReviews); }

void Distances::review() {
  const auto timed = borrowing_.links.take_quickest();
  Placement& placement = borrowing_.placement;
  Duration nearest = Duration::max();
  for (const auto& [lender, round_trip] : timed) nearest = std::min(nearest, round_trip);
  std::vector<Peer> far;
  Duration least_far = Duration::max();
  for (const auto& [lender, round_trip] : timed) {
    last_timed_[lender.address] = round_trip;
    if (round_trip <= 2 * nearest + kFurtherBy) {
      far_for_.erase(lender);
      placement.set_far(lender, false);
    } else if (++far_for_[lender] >= kReviewsToFar) {
      placement.set_far(lender, true);
      far.push_back(lender);
      least_far = std::min(least_far, round_trip);
    }
  }
  timed.empty() ? far_for_.clear() : watch();
  // Nobody else's pages make way for these.
  if (far.empty() || !placement.would_place(kAgeBuckets - 1)) return;
  const auto is_near = [&](const Peer& lender) {
    const auto known = last_timed_.find(lender.address);
    return known != last_timed_.end() && 2 * known->second + kFurtherBy < least_far &&
           !far_for_.contains(lender);
  };
  std::vector<Peer> nearer;
  for (size_t draws = 0; draws < PassOn::kMaxLenders; ++draws) {
    if (const auto lender = placement.draw_among(is_near)) nearer.push_back(*lender);
  }
  if (nearer.empty()) return;
  for (const Peer& lender : far) move_away_(lender, nearer);
}

}  // namespace pagelend
