#include "ahead/scout/survey.h"

#include <algorithm>
#include <utility>

namespace pagelend::ahead {
namespace {

/// A frame that has lasted for this many misses has a loop that is long enough.
constexpr uint32_t kMissesOfLoop = 200;
constexpr uint32_t kMostMissesOfItem = 400;
constexpr uint32_t kMostMisses = 1200;
/// The leader skips each call that holds this part of them.
constexpr uint32_t kHeavyDivisor = 12;
/// Whole items that run before the split. They copy the thread's scratch memory while it stands.
constexpr uint32_t kLeastItems = 2;
/// Calls of one frame differ by the arguments that they push.
constexpr uint64_t kArgumentBytes = 128;
constexpr uint64_t kFunctionBytes = 8192;
constexpr uint32_t kMostFailures = 3;

bool is_near(uint64_t one, uint64_t other, uint64_t distance) {
  return one - other + distance <= 2 * distance;
}

}  // namespace

void Survey::start(std::span<const uint64_t> known) {
  for (const uint64_t site : known) {
    if (site != 0 && !has_failed(site) && std::ranges::count(chosen_, site, &ItemCall::site) == 0) {
      chosen_.push_back({site, UINT64_MAX});
    }
  }
  counts_.clear();
  caught_.clear();
  open_.reset();
  misses_ = misses_at_frame_ = 0;
}

bool Survey::calls(uint64_t site, uint64_t frame) {
  auto count = std::ranges::find_if(counts_, [&](const Count& each) {
    return each.call.site == site && each.call.frame == frame;
  });
  if (count == counts_.end()) {
    const auto is_left = [&](const Count& each) {
      return each.call.frame < frame && !(is_near(each.call.frame, frame, kArgumentBytes) &&
                                          is_near(each.call.site, site, kFunctionBytes));
    };
    std::erase_if(counts_, is_left);
    if (counts_.empty()) misses_at_frame_ = misses_;
    count = counts_.insert(counts_.end(), {{site, frame}});
  }
  if (chooses(*count)) return true;
  open_ = count - counts_.begin();
  caught_.push_back(site);
  misses_at_call_ = misses_;
  return false;
}

bool Survey::chooses(const Count& present) {
  if (present.times < kLeastItems) return false;
  if (std::ranges::count(chosen_, present.call.site, &ItemCall::site) > 0) return true;
  const uint32_t all = misses_ - misses_at_frame_;
  const auto is_heavy = [all](const Count& count) {
    return count.times >= kLeastItems && count.misses * kHeavyDivisor >= all;
  };
  if (all < kMissesOfLoop || !is_heavy(present)) return false;
  std::vector<ItemCall> heavy;
  uint32_t held = 0;
  for (const Count& count : counts_) {
    if (!is_heavy(count)) continue;
    heavy.push_back(count.call);
    held += count.misses;
  }
  if (2 * held <= all) return false;
  chosen_ = std::move(heavy);
  failures_ = 0;
  return true;
}

uint64_t Survey::returned(uint64_t result) {
  if (caught_.empty()) return 0;
  if (open_) {
    Count& count = counts_[*std::exchange(open_, std::nullopt)];
    count.call.result = result;
    for (ItemCall& call : chosen_) {
      if (call.site == count.call.site) call = count.call;
    }
    count.misses += misses_ - misses_at_call_;
    ++count.times;
  }
  const uint64_t site = caught_.back();
  caught_.pop_back();
  return site;
}

bool Survey::descends() {
  if (!open_ || misses_ - misses_at_call_ < kMostMissesOfItem) return false;
  open_.reset();
  counts_.clear();
  misses_at_frame_ = misses_;
  return true;
}

bool Survey::has_failed(uint64_t site) const { return std::ranges::count(failed_, site) > 0; }

bool Survey::is_hopeless() const {
  uint32_t in_calls = open_ ? misses_ - misses_at_call_ : 0;
  for (const Count& count : counts_) in_calls += count.misses;
  return misses_ > kMostMisses || misses_ - misses_at_frame_ > 2 * in_calls + kMissesOfLoop;
}

void Survey::judge(bool was_followed) {
  failures_ = was_followed ? 0 : failures_ + 1;
  if (failures_ < kMostFailures) return;
  for (const ItemCall& call : std::exchange(chosen_, {})) failed_.push_back(call.site);
}

}  // namespace pagelend::ahead
