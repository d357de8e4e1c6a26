#include "ahead/scout/item_trail.h"

#include <algorithm>

#include "core/base/types.h"

namespace pagelend::ahead {
namespace {

/// A thread is lost after this many stalls off the trail, and those of some items.
constexpr uint32_t kMostStrays = 96;
constexpr uint32_t kMostStrayItems = 4;
/// One that has followed for long is more likely to be in an item with unusually many misses.
constexpr uint32_t kFollowedForStray = 8;
constexpr uint32_t kMostEarnedStrays = 1024;
/// A thread that finds all its pages would never show where it is.
constexpr uint32_t kMarksInLead = 3;
/// Until the thread has been seen to follow, the lead is at most this many pages.
constexpr uint32_t kFirstDepth = 512;
/// So many waits between two marks take longer than it does to name all lines again.
constexpr uint32_t kLapsesForRenewal = 16;
constexpr size_t kUsesForPage = 8;

uint64_t hash_of(uint64_t address) { return mix(address / 64); }
uint32_t tag_of(uint64_t hash) { return hash >> 32U | 1U; }

}  // namespace

uint32_t ItemTrail::next_item() {
  if (items_ == 0) {
    stalls_of_survey_ = stalls_;
    uses_.resize(kUsesForPage * std::max(depth_, kFirstDepth));
    pages_.resize(kMaxLead);
  }
  pages_[++items_ % kMaxLead] = 0;
  return items_;
}

// The thread must wait for the rest of an item that is cut short, so that is done late in one
// of the usual length.
bool ItemTrail::used(uint32_t item, uint64_t address, bool is_missing) {
  const uint64_t hash = hash_of(address);
  if (is_missing) {
    Mark& use = uses_[hash % uses_.size()];
    if (use.tag == tag_of(hash) && use.number >= reached_) {
      use.number = std::min(use.number, item);
      return true;
    }
    use = {tag_of(hash), item};
    const uint64_t usual = named_ / std::max(items_, 1U);
    const bool is_late =
        pages_[item % kMaxLead] + 1 >= usual && pages_[item % kMaxLead] <= 2 * usual;
    const uint32_t last = marked_.empty() ? reached_ : marked_.back().number;
    const bool is_due = ++unmarked_ * kMarksInLead > (is_late ? 1 : 2) * depth() ||
                        item > last + kMaxLead / kMarksInLead;
    if (is_due && item > last) {
      unmarked_ = 0;
      marked_.push_back(use);
      return false;
    }
    ++named_;
    ++(item > reached_ ? pages_[item % kMaxLead] : passed_);
  }
  Mark& stray = strays_[hash % strays_.size()];
  if (stray.tag != tag_of(hash) || stray.number <= known_stall_) return true;
  // The thread was here first. Its stalls since then say how far it has gone on.
  known_stall_ = std::exchange(stray, {}).number;
  if (seems_at(item)) first_worth_running_ = item + 2 * items_gone();
  return true;
}

void ItemTrail::stalled(uint64_t address) {
  const uint64_t hash = hash_of(address);
  ++stalls_;
  if (const auto mark = std::ranges::find(marked_, tag_of(hash), &Mark::tag);
      mark != marked_.end()) {
    known_stall_ = stalls_;
    reach(mark->number);
    return;
  }
  if (const Mark use = uses_[hash % uses_.size()];
      use.tag == tag_of(hash) && use.number >= reached_) {
    known_stall_ = stalls_;
    seems_at(use.number);
    return;
  }
  strays_[hash % strays_.size()] = {tag_of(hash), stalls_};
  // Skipped items cause such stalls too, so this must fall short of the thread.
  first_worth_running_ = std::max(first_worth_running_, reached_ + items_gone() * 3 / 4);
}

void ItemTrail::used_line(uint32_t item, uint64_t address) {
  while (!lines_.empty() && (lines_.front().first < reached_ || lines_.size() > 2 * size_t{depth_}))
    lines_.pop_front();
  lines_.emplace_back(item, address);
}

std::vector<uint64_t> ItemTrail::lapsed_lines(uint64_t address) {
  const uint64_t hash = hash_of(address);
  const Mark use = uses_[hash % uses_.size()];
  std::vector<uint64_t> lines;
  if (use.tag != tag_of(hash) || use.number < reached_) return lines;
  if (std::ranges::count(marked_, use.tag, &Mark::tag) > 0) lapses_ = 0;
  if (++lapses_ % kLapsesForRenewal != 0) return lines;
  for (const auto& [item, line] : lines_) {
    if (item >= reached_) lines.push_back(line);
  }
  return lines;
}

uint32_t ItemTrail::items_gone() const {
  const uint64_t items = uint64_t{stalls_ - known_stall_} * items_ / std::max(named_, stalls_);
  return std::min<uint64_t>(items, kMaxLead / 4);
}

bool ItemTrail::seems_at(uint32_t item) {
  if (item != signs_.back()) *std::shift_left(signs_.begin(), signs_.end(), 1) = item;
  return reach(std::ranges::min(signs_));
}

bool ItemTrail::reach(uint32_t item) {
  if (item <= reached_) return false;
  while (reached_ < item) passed_ += pages_[++reached_ % kMaxLead];
  if (item > 1) followed_ = passed_;
  while (!marked_.empty() && marked_.front().number <= item) marked_.pop_front();
  unmarked_ = std::min(unmarked_, named_ - passed_);
  return true;
}

uint32_t ItemTrail::depth() const { return std::min(depth_, kFirstDepth + followed_); }

bool ItemTrail::may_lead_further() const {
  return named_ - passed_ < depth() && items_ - reached_ < kMaxLead - 1;
}

bool ItemTrail::is_lost() const {
  const uint32_t strays = stalls_ - std::max(known_stall_, stalls_of_survey_);
  const uint32_t earned = std::min(followed_ / kFollowedForStray, kMostEarnedStrays);
  return items_ > 0 && strays > kMostStrays + earned + kMostStrayItems * (named_ / (items_ + 1));
}

}  // namespace pagelend::ahead
