#include "core/directory/preload.h"

namespace pagelend {
namespace {

constexpr Duration kBetweenSteps = 5ms;
/// As many as a loader keeps waiting, which lasts a step at 6 GB/s.
constexpr Run kRunsAtOnce = 128;
/// Lenders offer more room with each epoch, and stale pages give way after a few.
constexpr int kEpochsOfPatience = 4;
constexpr int kMaxPasses = 6;

}  // namespace

Preload::Preload(Timers& timers, const Homes& homes, Hints& hints, Claims& claims,
                 const Layout& layout, Duration epoch)
    : timers_(timers),
      homes_(homes),
      hints_(hints),
      claims_(claims),
      layout_(layout),
      members_(homes.members()),
      patience_(std::max<Duration>(kEpochsOfPatience * epoch, 3s)),
      pass_began_(timers.now()),
      advanced_(timers.now()),
      step_(timers, [this] { step(); }) {
  step_.soon();
}

void Preload::only_count() { pass_ = kMaxPasses - 1; }

// A home that has forgotten an empty shard answers like a new one.
bool Preload::is_held(Run run) {
  hints_.drop_guesses(run);
  return std::ranges::any_of(hints_.holders(run),
                             [this](const Peer& holder) { return homes_.is_member(holder); });
}

void Preload::step() {
  const bool loads = pass_ % 2 == 0;
  for (; next_ < layout_.runs() && is_known(next_) && (!loads || is_held(next_)); ++next_) {
    found_ += is_held(next_) ? layout_.pages_in(next_) : 0;
    advanced_ = timers_.now();
  }
  pages_ = std::max(pages_, found_);
  step_.start_in(kBetweenSteps);
  if (next_ == layout_.runs()) return end_pass();
  const bool awaits_read = !claims_.has_failed() && (claims_.busy() || hints_.loading(next_));
  if (timers_.now() > advanced_ + patience_ && !awaits_read) {
    has_stalled_ = true;
    return end_pass();
  }
  for (Run run = next_; run < std::min(next_ + kRunsAtOnce, layout_.runs()); ++run) {
    if (is_known(run) && (!loads || is_held(run))) continue;
    hints_.inquire(run);
    if (is_known(run)) claims_.lacked(run, run == next_);
  }
}

void Preload::end_pass() {
  if (++pass_ % 2 == 0) {
    pages_ = found_;
    // Where much is gone and no node is, the set's end has displaced its beginning.
    const bool is_too_big = std::exchange(members_, homes_.members()) == homes_.members() &&
                            pages_ < layout_.pages() / 8 * 7;
    is_over_ = pages_ == layout_.pages() || is_too_big || has_stalled_ || pass_ == kMaxPasses;
  }
  if (is_over_) step_.cancel();
  next_ = found_ = 0;
  pass_began_ = advanced_ = timers_.now();
}

}  // namespace pagelend
