#include "core/base/age_counter.h"

namespace pagelend {
namespace {

constexpr size_t kMaxSlices = size_t{4} * kAgeBuckets;

Time time_of(Stamp stamp, Time now) {
  return now - now.time_since_epoch() % kStampUnit - since(stamp, now);
}

}  // namespace

// A new slice starts only where no page is counted, so that each page is found again by its stamp.
void AgeCounter::add(Stamp stamp, Time now) {
  const Time tick = time_of(stamp_of(now), now);
  if (slices_.size() == 1) {
    for (Age age = kAgeBuckets; age-- > age_of(kStampUnit);) {
      slices_.push_back({tick - start_of(age), 0});
    }
  }
  if (slices_.back().start < tick) {
    if (slices_.size() == kMaxSlices) merge(now);
    slices_.push_back({tick, 0});
  }
  ++slice_of(time_of(stamp, now))->pages;
}

void AgeCounter::remove(Stamp stamp, Time now) {
  auto slice = slice_of(time_of(stamp, now));
  if (slice->pages == 0) {  // The stamp has wrapped.
    slice = std::ranges::find_if(slices_, [](const Slice& each) { return each.pages > 0; });
  }
  --slice->pages;
}

// A slice counts as young as its end.
AgeHistogram AgeCounter::histogram(Time now) const {
  AgeHistogram result;
  for (size_t i = 0; i < slices_.size(); ++i) {
    const Time end = i + 1 < slices_.size() ? slices_[i + 1].start : slices_[i].start + kStampUnit;
    if (slices_[i].pages > 0) result.pages.at(age_of(now - end)) += slices_[i].pages;
  }
  return result;
}

std::vector<AgeCounter::Slice>::iterator AgeCounter::slice_of(Time time) {
  if (time >= slices_.back().start) return slices_.end() - 1;
  return std::ranges::upper_bound(slices_, time, {}, &Slice::start) - 1;
}

void AgeCounter::merge(Time now) {
  size_t kept = 1;
  for (size_t i = 2; i < slices_.size(); ++i) {
    if (age_of(now - slices_[i].start) == age_of(now - slices_[kept].start)) {
      slices_[kept].pages += slices_[i].pages;
    } else {
      slices_[++kept] = slices_[i];
    }
  }
  slices_.resize(kept + 1);
}

}  // namespace pagelend
