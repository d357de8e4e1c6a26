#include "heap/paging/late_releases.h"

#include <utility>

namespace pagelend::pager {
namespace {

/// The slices of one munmap follow each other more closely than this, and so go first.
constexpr Duration kPause = 2ms;
/// They take about 200 µs.
constexpr size_t kReleasesInTurn = 256;

}  // namespace

LateReleases::LateReleases(Timers& timers, size_t most, std::function<void(Slot)> release)
    : most_(most),
      release_(std::move(release)),
      release_some_(timers, [this] { release_some(); }) {}

void LateReleases::add(Slot slot) {
  if (waiting_.size() == most_) return release_(slot);
  waiting_.push_back(slot);
  has_grown_ = true;
  if (!release_some_.running()) release_some_.start_in(kPause);
}

void LateReleases::release_some() {
  if (std::exchange(has_grown_, false) && waiting_.size() < most_) {
    return release_some_.start_in(kPause);
  }
  for (size_t left = kReleasesInTurn; left > 0 && !waiting_.empty(); --left) {
    release_(waiting_.front());
    waiting_.pop_front();
  }
  if (!waiting_.empty()) release_some_.next_turn();
}

}  // namespace pagelend::pager
