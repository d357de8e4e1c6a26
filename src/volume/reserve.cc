#include "volume/reserve.h"

namespace pagelend::volume {

void Reserve::fill(size_t slots, bool may_grow) {
  while (segments_.reserved_slots() > slots + size_t{4} * Segments::kSlots) segments_.unreserve();
  if (is_filling()) return;
  while (segments_.reserved_slots() + awaited_ * Segments::kSlots < slots &&
         (segments_.has_free() || (may_grow && !refused_))) {
    allot_one();
  }
}

// A free segment may have holes too. Any other error than a lack of space is left to the writes.
void Reserve::allot_one() {
  const bool grows = !segments_.has_free();
  const Segments::Segment segment = segments_.take_unused();
  const Slot first = segment * Segments::kSlots;
  ++awaited_;
  file_.allot(first, Segments::kSlots, [=, this](std::error_code error) {
    if (error != std::errc::no_space_on_device && error.value() != EDQUOT) {
      allotted_.push_back(segment);
      return count_off();
    }
    refused_ |= grows;
    // It may have got a part.
    file_.discard(first, Segments::kSlots, [this, segment](std::error_code) {
      segments_.discarded(segment);
      count_off();
    });
  });
}

void Reserve::count_off() {
  if (--awaited_ > 0) return;
  for (const Segments::Segment segment : std::exchange(allotted_, {})) segments_.reserve(segment);
  progressed_();
}

}  // namespace pagelend::volume
