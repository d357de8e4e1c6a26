#include "store/slot_table.h"

#include <algorithm>

#include "core/base/check.h"

namespace pagelend {

void SlotTable::retain(PageIndex slot) {
  if (add_references(slot, 1) > 1) return;
  ++segments_[segment_of(slot)].live;
  ++live_;
}

void SlotTable::release(PageIndex slot) {
  PL_CHECK(references(slot) != 0);
  if (add_references(slot, -1) > 0) return;
  --segments_[segment_of(slot)].live;
  --live_;
  note_emptier(segment_of(slot));
}

void SlotTable::put_back(Segment segment) {
  segments_[segment].taken = false;
  note_emptier(segment);
}

// A segment gets fuller only while it is taken.
void SlotTable::note_emptier(Segment segment) {
  uint8_t& least = groups_[segment / kInGroup];
  least = std::min(least, segments_[segment].fullness());
}

SlotTable::Segment SlotTable::emptiest_of(size_t group) const {
  const std::span rest = std::span(segments_).subspan(group * kInGroup);
  const std::span members = rest.first(std::min(kInGroup, rest.size()));
  return static_cast<Segment>(&*std::ranges::min_element(members, {}, &Usage::fullness) -
                              segments_.data());
}

uint64_t SlotTable::add_references(PageIndex slot, int more) {
  const uint64_t number = references(slot) + static_cast<uint64_t>(more);
  references_[slot / kInBlock].set(slot % kInBlock, number);
  return number;
}

// An empty segment costs one write. One with live pages has to fetch them first, so the file grows
// first. It stops short of the limit, which would otherwise be crossed by every release.
SlotTable::Segment SlotTable::take_for_writing() {
  const auto group = std::ranges::min_element(groups_);
  const size_t slots = segments_.size() * segment_pages_;
  const bool may_grow = slots < 2 * live_ + allowance_ * 3 / 4;
  const auto full = static_cast<uint8_t>(segment_pages_);
  if (group != groups_.end() && *group <= (may_grow ? 0 : segment_pages_ / 2)) {
    return take(emptiest_of(static_cast<size_t>(group - groups_.begin())), full);
  }
  add_segment();
  return take(static_cast<Segment>(segments_.size() - 1), full);
}

void SlotTable::add_segment() {
  const size_t slots = (segments_.size() + 1) * segment_pages_;
  PL_CHECK(slots <= std::numeric_limits<PageIndex>::max());
  references_.resize(slots / kInBlock + 1);
  if (segments_.size() % kInGroup == 0) groups_.emplace_back();
  segments_.emplace_back();
}

void SlotTable::extend_to(PageIndex slots) {
  while (this->slots() < slots) {
    add_segment();
    footprint_ += segments_.back().footprint = static_cast<uint8_t>(segment_pages_);
  }
}

void SlotTable::finish_retaining() {
  for (size_t group = 0; group < groups_.size(); ++group) {
    groups_[group] = segments_[emptiest_of(group)].fullness();
  }
}

std::optional<SlotTable::Segment> SlotTable::take_for_trimming() {
  if (footprint_ <= 2 * live_ + allowance_) return std::nullopt;
  for (size_t looked = 0; looked < segments_.size(); ++looked) {
    next_to_trim_ = (next_to_trim_ + 1) % static_cast<Segment>(segments_.size());
    const Usage& usage = segments_[next_to_trim_];
    if (!usage.taken && usage.footprint > 2 * usage.live) return take(next_to_trim_, usage.live);
  }
  return std::nullopt;
}

SlotTable::Segment SlotTable::take(Segment segment, uint8_t footprint) {
  Usage& usage = segments_[segment];
  footprint_ = footprint_ - usage.footprint + footprint;
  usage.footprint = footprint;
  usage.taken = true;
  groups_[segment / kInGroup] = segments_[emptiest_of(segment / kInGroup)].fullness();
  return segment;
}

}  // namespace pagelend
