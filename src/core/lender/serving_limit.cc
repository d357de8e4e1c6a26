#include "core/lender/serving_limit.h"

#include <utility>

namespace pagelend {
namespace {

/// A page that wakes the daemon costs about 20 µs.
constexpr double kPagesASecondForEachCore = 1500;
constexpr Duration kWatching = 10ms;
/// Idle time is counted in ticks of 10 ms, so one look without any proves little.
constexpr Duration kSurelyBusy = 45ms;
/// From this many times the allowed rate, own work would lose too much while pages are given back.
constexpr double kOverload = 2;
constexpr Duration kResting = 1s;
/// Owners ask as fast as they are answered, so the rate tells only roughly how much has to go.
constexpr double kDeepestCut = 1.0 / 8;
/// A limit is lifted over this many looks.
constexpr size_t kStepsUp = 1024;

}  // namespace

ServingLimit::ServingLimit(Timers& timers, Node& node, size_t memory_pages)
    : timers_(timers),
      node_(node),
      memory_pages_(memory_pages),
      looked_(timers.now()),
      look_(timers, [this] { look(); }) {
  look_.start_in(kResting);
}

// Only what hosting fewer pages would lessen. Pushes that fill the lender end by themselves, and
// giving up pages because of them would bring the same pages back as more pushes.
uint64_t ServingLimit::take_traffic() {
  const LenderCounters before = std::exchange(counted_, node_.counters());
  return counted_.served - before.served + counted_.line_requests - before.line_requests +
         std::min(counted_.accepted - before.accepted, counted_.released - before.released);
}

void ServingLimit::look() {
  const Duration passed = timers_.now() - std::exchange(looked_, timers_.now());
  const auto pages = static_cast<double>(take_traffic());
  const double allowed =
      kPagesASecondForEachCore * static_cast<double>(node_.cores()) * passed / 1s;
  // A lender that serves in bursts must not be caught resting.
  if (pages > allowed || limit_) watch_until_ = timers_.now() + kSurelyBusy;
  const bool was_watching = std::exchange(watching_, timers_.now() < watch_until_);
  look_.start_in(watching_ ? kWatching : kResting);
  if (!watching_) return;

  busy_for_ = node_.busy() && was_watching ? busy_for_ + passed : 0ms;
  const Duration waited = node_.waited();
  const bool contends = waited - std::exchange(waited_, waited) > passed / 8 && busy_for_ > 0ms;
  const bool busy = contends || busy_for_ >= kSurelyBusy;
  const size_t hosted = node_.hosted();
  // A large lender takes many looks to give its pages back, and is not cut again meanwhile.
  if (busy && pages > allowed && hosted <= limit_.value_or(hosted)) {
    const double part = std::max(allowed / pages, kDeepestCut);
    limit_ = static_cast<size_t>(static_cast<double>(hosted) * part);
  } else if (limit_ && (busy_for_ == 0ms || pages < allowed / 2)) {
    *limit_ += memory_pages_ * (busy_for_ == 0ms ? 16 : 1) / kStepsUp + 1;
    if (*limit_ >= memory_pages_) limit_.reset();
  }
  dropping_ = (contends && pages > kOverload * allowed) || (dropping_ && busy && pages > allowed);
  node_.limit_hosted(limit_, dropping_ ? Surplus::drop : Surplus::give_back);
}

}  // namespace pagelend
