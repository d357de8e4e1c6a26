#include "volume/segments.h"

#include "core/base/check.h"

namespace pagelend::volume {

Segments::Segments(Slot file_slots) : usage_(std::max(1U, (file_slots + kSlots - 1) / kSlots)) {}

void Segments::load(Slot slot, Name name) {
  PL_CHECK(slot >= kFirstSlot && !name_of(slot));
  Usage& usage = usage_.at(slot / kSlots);
  if (!usage.names) {
    usage.names = std::make_unique<std::array<Name, kSlots>>();
    usage.names->fill(kUnused);
  }
  usage.names->at(slot % kSlots) = name;
  ++usage.live;
  ++live_;
}

void Segments::finish_loading() {
  for (Segment segment = 1; segment < usage_.size(); ++segment) {
    if (usage_[segment].live == 0) {
      free_.insert(free_.end(), segment);
    } else {
      ++in_use_;
      list_if_sparse(segment);
    }
  }
}

Slot Segments::allocate(Name name) {
  if (open_ == 0) open_segment();
  const Slot slot = next_++;
  load(slot, name);
  if (next_ % kSlots == 0) list_if_sparse(std::exchange(open_, 0));
  return slot;
}

Segments::Segment Segments::take_unused() {
  std::set<Segment>& unused = free_.empty() ? holes_ : free_;
  if (!unused.empty()) return unused.extract(unused.begin()).value();
  usage_.emplace_back();
  return static_cast<Segment>(usage_.size() - 1);
}

void Segments::open_segment() {
  reserve_end(reserved_.empty() ? take_unused() : reserved_.extract(reserved_.begin()).value(),
              kSlots);
}

void Segments::reserve_end(Segment segment, Slot slots) {
  open_ = segment;
  next_ = (segment + 1) * kSlots - slots;
  ++in_use_;
}

void Segments::release(Slot slot) {
  PL_CHECK(name_of(slot).has_value());
  const Segment segment = slot / kSlots;
  Usage& usage = usage_[segment];
  usage.names->at(slot % kSlots) = kUnused;
  --live_;
  sparse_.erase({usage.live--, segment});
  if (segment != open_) usage.live == 0 ? retire(segment) : list_if_sparse(segment);
}

void Segments::list_if_sparse(Segment segment) {
  const Usage& usage = usage_[segment];
  if (usage.live <= kSlots / 2 && !usage.cleaned) sparse_.emplace(usage.live, segment);
}

void Segments::retire(Segment segment) {
  usage_[segment] = {};
  retired_.push_back(segment);
  --in_use_;
}

std::optional<Name> Segments::name_of(Slot slot) const {
  if (slot >= end() || !usage_[slot / kSlots].names) return std::nullopt;
  const Name name = usage_[slot / kSlots].names->at(slot % kSlots);
  return name == kUnused ? std::nullopt : std::optional(name);
}

void Segments::free(const std::vector<Segment>& segments) {
  free_.insert(segments.begin(), segments.end());
}

ptrdiff_t Segments::excess() const {
  return static_cast<ptrdiff_t>(in_use_) - static_cast<ptrdiff_t>(2 * live_ / kSlots);
}

std::optional<Segments::Segment> Segments::take_for_cleaning() {
  if (sparse_.empty()) return std::nullopt;
  const Segment segment = sparse_.extract(sparse_.begin()).value().second;
  usage_[segment].cleaned = true;
  return segment;
}

// It may have been emptied and filled again since.
void Segments::give_back(Segment segment) {
  if (std::exchange(usage_[segment].cleaned, false)) list_if_sparse(segment);
}

ptrdiff_t Segments::excess_on_disk() const {
  return excess() + static_cast<ptrdiff_t>(usage_.size() - holes_.size() - in_use_);
}

std::optional<Segments::Segment> Segments::take_for_discarding() {
  if (free_.empty()) return std::nullopt;
  return free_.extract(std::prev(free_.end())).value();
}

bool Segments::forget_some() {
  for (size_t left = 1024; left > 0 && !usage_.empty(); --left) {
    usage_.pop_back();
    if (!sparse_.empty()) sparse_.erase(sparse_.begin());
    for (auto* list : {&free_, &holes_}) list->erase(static_cast<Segment>(usage_.size()));
  }
  return !usage_.empty();
}

}  // namespace pagelend::volume
