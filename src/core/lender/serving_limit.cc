#include "core/lender/serving_limit.h"

#include <utility>

namespace pagelend {
namespace {

/// A page that wakes the daemon costs about 20 µs.
constexpr double kPagesASecondForEachCore = 1500;
constexpr Duration kWatching = 50ms;
constexpr Duration kResting = 1s;
/// Owners ask as fast as they are answered, so the rate tells only roughly how much has to go.
constexpr double kDeepestCut = 1.0 / 8;
/// A limit is lifted over this many looks.
constexpr size_t kStepsUp = 256;

}  // namespace

ServingLimit::ServingLimit(Timers& timers, Node& node, size_t memory_pages)
    : timers_(timers),
      node_(node),
      memory_pages_(memory_pages),
      looked_(timers.now()),
      look_(timers, [this] { look(); }) {
  look_.start_in(kResting);
}

void ServingLimit::look() {
  const std::chrono::duration<double> passed =
      timers_.now() - std::exchange(looked_, timers_.now());
  const uint64_t served = node_.served();
  const auto pages = static_cast<double>(served - std::exchange(served_, served));
  const double allowed =
      kPagesASecondForEachCore * static_cast<double>(node_.cores()) * passed.count();
  const bool was_watching = std::exchange(watching_, pages > allowed || limit_.has_value());
  look_.start_in(watching_ ? kWatching : kResting);
  if (!watching_) return;

  const bool busy = node_.busy() && was_watching;
  const size_t hosted = node_.hosted();
  // A large lender takes many looks to give its pages back, and is not cut again meanwhile.
  if (busy && pages > allowed && hosted <= limit_.value_or(hosted)) {
    const double part = std::max(allowed / pages, kDeepestCut);
    limit_ = static_cast<size_t>(static_cast<double>(hosted) * part);
  } else if (limit_ && (!busy || pages < allowed / 2)) {
    *limit_ += memory_pages_ * (busy ? 1 : 16) / kStepsUp + 1;
    if (*limit_ >= memory_pages_) limit_.reset();
  }
  node_.limit_hosted(limit_);
}

}  // namespace pagelend
