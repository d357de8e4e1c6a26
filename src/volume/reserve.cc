#include "volume/reserve.h"

namespace pagelend::volume {
namespace {

constexpr Slot kSlotsForTrim = 16;

// Any other error is left to the writes.
bool lacks_space(std::error_code error) {
  return error == std::errc::no_space_on_device || error.value() == EDQUOT;
}

}  // namespace

void Reserve::fill(size_t slots, bool may_grow) {
  while (segments_.reserved_slots() > slots + size_t{4} * Segments::kSlots) segments_.unreserve();
  if (is_filling()) return;
  while (segments_.reserved_slots() + awaited_ * Segments::kSlots < slots &&
         (segments_.has_free() || (may_grow && !refused_))) {
    allot_one();
  }
}

// A free segment may have holes too.
void Reserve::allot_one() {
  const bool grows = !segments_.has_free();
  const Segments::Segment segment = segments_.take_unused();
  ++awaited_;
  file_.allot(segment * Segments::kSlots, Segments::kSlots, [=, this](std::error_code error) {
    if (!lacks_space(error)) {
      allotted_.push_back(segment);
      return count_off();
    }
    refused_ |= grows;
    give_up(segment);
  });
}

// A file that has never had a reserve has a hole in place of its draft root too.
void Reserve::make_do() {
  if (!is_refused() || segments_.reserved_slots() > 0 || std::exchange(has_made_do_, true)) return;
  ++awaited_;
  file_.allot(kDraftRootSlot, 1, [this](std::error_code for_draft) {
    if (lacks_space(for_draft)) return count_off();
    const Segments::Segment segment = segments_.take_unused();
    const Slot first = (segment + 1) * Segments::kSlots - kSlotsForTrim;
    file_.allot(first, kSlotsForTrim, [this, segment](std::error_code error) {
      if (lacks_space(error) || segments_.reserved_slots() > 0) return give_up(segment);
      segments_.reserve_end(segment, kSlotsForTrim);
      count_off();
    });
  });
}

// It may have got a part.
void Reserve::give_up(Segments::Segment segment) {
  file_.discard(segment * Segments::kSlots, Segments::kSlots, [this, segment](std::error_code) {
    segments_.discarded(segment);
    count_off();
  });
}

void Reserve::count_off() {
  if (--awaited_ > 0) return;
  for (const Segments::Segment segment : std::exchange(allotted_, {})) segments_.reserve(segment);
  progressed_();
}

}  // namespace pagelend::volume
