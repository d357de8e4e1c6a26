#include "ahead/line_scout_policy.h"

#include <algorithm>
#include <utility>

namespace pagelend::ahead {
namespace {

/// Blind runs go on if, over this many stalls, they have saved a few for each.
constexpr uint32_t kTrialStalls = 128;
constexpr double kLeastSavedForStall = 2;
constexpr Duration kWorthOfStall = 200us;
/// After two failures, a trial ends early if it has cost this much more than it has saved. A scout
/// that goes astray spends most of a millisecond on each stall, but so does one that is still
/// translating.
constexpr uint32_t kLeastTrialStalls = 16;
constexpr Duration kMostLoss = 5ms;
constexpr uint32_t kMinPause = 4 * kTrialStalls;
constexpr uint32_t kMaxPause = 128 * kTrialStalls;
/// A probe may need two lines, and lines that await their use get a third of the capacity.
constexpr double kCapacityForProbe = 6;
/// Each stall that was not foreseen takes this part of the lead.
constexpr uint32_t kLeadDivisor = 16;
/// The share of lacking probes follows about this many.
constexpr double kMemory = 4096;

}  // namespace

bool LineScoutPolicy::notices_loads(bool splits) {
  const size_t before = std::exchange(loads_, lines_.loads.size());
  if (before == loads_ || (splits && before > 0 && before < loads_)) return false;
  renew_trial();
  return true;
}

bool LineScoutPolicy::stalled_at_probe(const Stall& stall) {
  const auto covers = [&](const PatchedLoad& load) { return load.covers(stall.address); };
  if (std::ranges::none_of(lines_.loads, covers)) {
    // A wait for a line outside any table is one that blind runs cannot spare.
    if (stall.registers && ++stalls_ >= 2 * kTrialStalls) {
      if (saved_ < stalls_ * kLeastSavedForStall) pause_ = std::max(pause_, kMinPause);
      stalls_ = 0;
      saved_ /= 2;
    }
    return false;
  }
  if (pause_ > 0) return --pause_ == 0;
  if (stall.under_way) return true;
  earned_lead_ = std::max(earned_lead_ - earned_lead_ / kLeadDivisor, kMinLead);
  const bool is_lost = next_pause_ > kMinPause && stalls_ >= kLeastTrialStalls &&
                       busy_ > kMostLoss + saved_ * kWorthOfStall;
  if (++stalls_ < kTrialStalls && !is_lost) return true;
  stalls_ = 0;
  const bool pays = saved_ >= kTrialStalls * kLeastSavedForStall && busy_ < saved_ * kWorthOfStall;
  saved_ /= 2;  // So a good record outlasts a spell in which the heap is absent.
  busy_ = {};
  next_pause_ = pays ? 0 : std::clamp(2 * next_pause_, kMinPause, kMaxPause);
  pause_ = next_pause_;
  return pays;
}

uint32_t LineScoutPolicy::lead() const {
  if (lines_.sink == nullptr || pause_ > 0) return 0;
  const size_t share = lines_.sink->capacity() / std::max<size_t>(lines_.scouts, 1);
  const double probes = static_cast<double>(share) / (kCapacityForProbe * lacking_ + 1e-3);
  return static_cast<uint32_t>(std::clamp<double>(probes, kMinLead, earned_lead_));
}

// Only a stall shows how far the thread has come. So one line is held back for each half of the
// lead, and the scout goes on before the thread has used up the rest.
size_t LineScoutPolicy::named(std::span<const Sighting> probes) {
  const uint32_t half = lead() / 2;
  if (half == 0 || probes.empty()) return 0;
  wanted_.clear();
  for (const Sighting probe : probes) {
    if (++since_held_back_ > half && lines_.sink->lacks(probe.address)) {
      since_held_back_ = 0;
    } else {
      wanted_.push_back(probe.address);
    }
  }
  const size_t fetched = lines_.sink->want(wanted_);
  const auto count = static_cast<double>(probes.size());
  lacking_ += (static_cast<double>(fetched) - lacking_ * count) / std::max(kMemory, count);
  return fetched;
}

void LineScoutPolicy::followed(uint32_t probes) {
  probes = std::min(probes, kMaxProbeLead);
  saved_ += lacking_ * probes;
  earned_lead_ = std::min(earned_lead_ + 2 * probes, kMaxProbeLead);
}

}  // namespace pagelend::ahead
