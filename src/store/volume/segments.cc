#include "store/volume/segments.h"

#include "core/base/check.h"

namespace pagelend::volume {

Segments::Segments(Slot file_slots) : usage_(std::max(1U, (file_slots + kSlots - 1) / kSlots)) {
  names_.resize(usage_.size() * kSlots, kUnused);
}

void Segments::load(Slot slot, Name name) {
  PL_CHECK(slot >= kFirstSlot && names_.at(slot) == kUnused);
  names_[slot] = name;
  ++usage_[slot / kSlots].live;
  ++live_;
}

void Segments::finish_loading() {
  for (Segment segment = 1; segment < usage_.size(); ++segment) {
    if (usage_[segment].live == 0) {
      free_.insert(segment);
    } else {
      ++in_use_;
    }
  }
}

Slot Segments::allocate(Name name) {
  if (open_ == 0) open_segment();
  const Slot slot = next_++;
  load(slot, name);
  if (next_ % kSlots == 0) open_ = 0;
  return slot;
}

void Segments::open_segment() {
  std::set<Segment>& unused = free_.empty() ? holes_ : free_;
  if (unused.empty()) {
    open_ = static_cast<Segment>(usage_.size());
    usage_.emplace_back();
    names_.resize(names_.size() + kSlots, kUnused);
  } else {
    open_ = unused.extract(unused.begin()).value();
  }
  next_ = open_ * kSlots;
  ++in_use_;
}

void Segments::release(Slot slot) {
  PL_CHECK(names_.at(slot) != kUnused);
  names_[slot] = kUnused;
  --live_;
  const Segment segment = slot / kSlots;
  if (--usage_[segment].live == 0 && segment != open_) retire(segment);
}

void Segments::retire(Segment segment) {
  usage_[segment] = {};
  retired_.push_back(segment);
  --in_use_;
}

std::optional<Name> Segments::name_of(Slot slot) const {
  if (slot >= names_.size() || names_[slot] == kUnused) return std::nullopt;
  return names_[slot];
}

void Segments::free(const std::vector<Segment>& segments) {
  free_.insert(segments.begin(), segments.end());
}

ptrdiff_t Segments::excess() const {
  return static_cast<ptrdiff_t>(in_use_) - static_cast<ptrdiff_t>(2 * live_ / kSlots);
}

std::optional<Segments::Segment> Segments::take_for_cleaning() {
  std::optional<Segment> best;
  Slot least = kSlots / 2 + 1;
  for (Segment segment = 1; segment < usage_.size(); ++segment) {
    const Usage& usage = usage_[segment];
    if (usage.live == 0 || usage.live >= least || usage.cleaned || segment == open_) continue;
    best = segment;
    least = usage.live;
  }
  if (best) usage_[*best].cleaned = true;
  return best;
}

std::optional<Segments::Segment> Segments::take_for_discarding(size_t allowance) {
  const size_t footprint = usage_.size() - holes_.size();
  if (free_.empty() || footprint <= 2 * live_ / kSlots + allowance) return std::nullopt;
  return free_.extract(std::prev(free_.end())).value();
}

}  // namespace pagelend::volume
