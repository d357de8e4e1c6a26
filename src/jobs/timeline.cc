#include "jobs/timeline.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <ranges>

namespace pagelend::pager {
namespace {

using Phase = Timeline::Phase;

constexpr size_t kMostPhases = 48;
constexpr Duration kShortestPhase = 250ms;
constexpr Duration kLongestBetweenLooks = 5s;
constexpr std::array kSums{
    &Phase::wall,    &Phase::computed,    &Phase::waited,   &Phase::in_kernel, &Phase::pages,
    &Phase::lines,   &Phase::first_reads, &Phase::refaults, &Phase::depths,    &Phase::slow_reads,
    &Phase::writing, &Phase::receiving,   &Phase::sending,  &Phase::written};
/// What a line and a first read cost, against a page from a lender.
constexpr double kLineCost = 1.0 / 16;
constexpr double kFirstReadCost = 4;
/// The most seconds that a page is taken to cost beside the waits that were seen. Time beyond that
/// went on something else, such as sleep.
constexpr double kMostUnseen = 1e-3;

double away(const Phase& phase) { return std::max(phase.touched - phase.resident, 0.0); }
/// Refaults also count the pages that had not left the node.
double misses(const Phase& phase) {
  return std::max(phase.pages, phase.refaults) + phase.lines * kLineCost;
}

/// `before` is what was away at the phase's start. A job that grows waits for its victims to leave.
double lost_in(const Phase& phase, double before) {
  const double moved = misses(phase) + std::max(away(phase) - before, 0.0) / kPageBytes;
  if (moved <= 0 || away(phase) <= 0 || phase.wall <= 0) return 0;
  const double threads =
      std::max((phase.computed + phase.in_kernel + phase.waited) / phase.wall, 1.0);
  const double lost =
      std::min(phase.wall - phase.computed / threads, phase.waited / threads + moved * kMostUnseen);
  return std::max(lost, 0.0) * moved / (moved + phase.first_reads * kFirstReadCost);
}

/// Its misses with these many more bytes, against those that it had. They fall in a straight line
/// if it uses all pages alike, and by a power if it prefers some.
double misses_with(const Phase& phase, double bytes) {
  constexpr double kPrior = 256;
  const double unknown = phase.lines * kLineCost + kPrior;
  const double depth = (phase.depths + unknown / 2) / (phase.refaults + unknown);
  const double skew = std::max(1 / depth - 1, 1.0);
  const double more = bytes / away(phase);
  if (more >= 0) return std::pow(std::max(1 - more, 0.0), skew);
  const double power = std::min(skew, 2.0);
  return std::pow(1 - more * skew / power, power);
}

std::vector<double> losses(const std::vector<Phase>& phases) {
  std::vector<double> all;
  all.reserve(phases.size());
  for (double before = 0; const Phase& phase : phases)
    all.push_back(lost_in(phase, std::exchange(before, away(phase))));
  return all;
}

}  // namespace

Timeline::Timeline(Timers& timers, std::function<Phase()> look)
    : look_(std::move(look)), update_(timers, [this] { update(); }) {
  update_.start_in(kShortestPhase);
}

// A process that has exited leaves nothing to look at, so a phase has the larger of its ends'
// sizes.
void Timeline::update() {
  Phase phase = look_();
  const Phase before = std::exchange(seen_, phase);
  for (const auto sum : kSums) phase.*sum -= before.*sum;
  if (before.touched > phase.touched) {
    phase.touched = before.touched;
    phase.resident = before.resident;
  }
  judge(phase, lost_in(phase, away(before)));
  phases_.push_back(phase);
  if (phases_.size() > kMostPhases) {
    auto first = phases_.begin();
    for (auto each = phases_.begin(); each + 1 != phases_.end(); ++each) {
      if (each[0].wall + each[1].wall < first[0].wall + first[1].wall) first = each;
    }
    if (first[1].touched > first[0].touched) std::swap(first[0], first[1]);
    for (const auto sum : kSums) first[0].*sum += first[1].*sum;
    phases_.erase(first + 1);
  }
  const auto part = std::chrono::duration_cast<Duration>(1.0s * seen_.wall / kMostPhases);
  update_.start_in(std::clamp(part, kShortestPhase, kLongestBetweenLooks));
}

void Timeline::judge(const Phase& latest, double lost) {
  constexpr double kFadeSeconds = 1;
  const double kept = std::exp(-latest.wall / kFadeSeconds);
  for (const auto sum : kSums) lately_.*sum = lately_.*sum * kept + latest.*sum;
  lost_lately_ = lost_lately_ * kept + lost;
  if (lately_.wall <= 0) return;
  const double moved = lately_.pages + lately_.lines + lately_.written;
  bound_ = what_binds({.lost = lost_lately_ / lately_.wall,
                       .computing = lately_.computed / lately_.wall,
                       .writing = lately_.writing / lately_.wall,
                       .link = std::max(lately_.receiving, lately_.sending) / lately_.wall,
                       .waiting = lately_.waited / lately_.wall,
                       .waiting_for_disk = lately_.slow_reads / lately_.wall,
                       .written = lately_.written / std::max(moved, 1.0),
                       .shortage = latest.shortage,
                       .wants_index = latest.wants_index});
  if (bound_ != Bound::nothing) bound_for_[bound_] += latest.wall;
}

Bound Timeline::chief_bound() const {
  const auto seconds = bound_for_ | std::views::values;
  if (std::accumulate(seconds.begin(), seconds.end(), 0.0) <= kNotableLoss * seen_.wall)
    return Bound::nothing;
  return std::ranges::max_element(seconds).base()->first;
}

Duration Timeline::lost() const {
  const std::vector<double> all = losses(phases_);
  return std::chrono::duration_cast<Duration>(1.0s * std::accumulate(all.begin(), all.end(), 0.0));
}

// Phases that have fitted tell nothing of their misses, so the curve does not go far down.
nlohmann::json Timeline::forecast() const {
  constexpr int kStepsUp = 8;
  constexpr int kStepsDown = 4;
  nlohmann::json curve = nlohmann::json::array();
  const auto largest = std::ranges::max_element(phases_, {}, away);
  if (largest == phases_.end() || away(*largest) <= 0) return curve;
  const std::vector<double> lost = losses(phases_);
  // A job stays a little below its limit, by an amount that varies.
  const double had = std::ranges::max(phases_, {}, &Phase::resident).resident;
  for (int step = -kStepsDown; step <= kStepsUp; ++step) {
    const double more = step * (step < 0 ? had / 2 / kStepsDown : away(*largest) / kStepsUp);
    double wall = seen_.wall;
    for (size_t at = 0; at < phases_.size(); ++at) {
      if (lost[at] > 0) wall += lost[at] * (misses_with(phases_[at], more) - 1);
    }
    curve.push_back(
        {{"memory_bytes", static_cast<uint64_t>(had + more)}, {"wall_s", std::max(wall, 0.0)}});
  }
  return curve;
}

}  // namespace pagelend::pager
