#include "ahead/scout/survey.h"

#include <algorithm>
#include <utility>

namespace pagelend::ahead {
namespace {

/// A frame that has lasted for this many misses has a loop that is long enough.
constexpr uint32_t kMissesOfLoop = 200;
constexpr uint32_t kMostMissesOfItem = 400;
constexpr uint32_t kMostMisses = 2000;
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

void Survey::start() {
  counts_.clear();
  caught_.clear();
  open_.reset();
  misses_ = misses_at_frame_ = 0;
}

std::optional<ItemCall> Survey::calls(uint64_t site, uint64_t frame) {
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
  const uint32_t all = misses_ - misses_at_frame_;
  const bool holds_most = all >= kMissesOfLoop && 2 * count->misses > all;
  if (count->times >= kLeastItems && (holds_most || site == chosen_)) {
    if (std::exchange(chosen_, site) != site) failures_ = 0;
    return count->call;
  }
  open_ = count - counts_.begin();
  caught_.push_back(site);
  misses_at_call_ = misses_;
  return std::nullopt;
}

uint64_t Survey::returned(uint64_t result) {
  if (caught_.empty()) return 0;
  if (open_) {
    Count& count = counts_[*std::exchange(open_, std::nullopt)];
    count.call.result = result;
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
  if (failures_ == kMostFailures) failed_.push_back(std::exchange(chosen_, 0));
}

}  // namespace pagelend::ahead
