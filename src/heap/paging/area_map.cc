#include "heap/paging/area_map.h"

namespace pagelend::pager {
namespace {

bool can_join(const Area& low, const Area& high) {
  return low.range.end == high.range.start && !low.file && !high.file &&
         low.wiped_on_fork == high.wiped_on_fork && low.omitted_on_fork == high.omitted_on_fork;
}

}  // namespace

Area Area::within(Range other) const {
  Area part = *this;
  part.range = range.within(other);
  part.offset += part.range.start - range.start;
  return part;
}

const Area* AreaMap::find(uintptr_t address) const {
  const auto found = areas_.upper_bound(address);
  return found != areas_.end() && found->second.range.contains(address) ? &found->second : nullptr;
}

const Area* AreaMap::below(uintptr_t address) const {
  const auto above = areas_.upper_bound(address);
  return above != areas_.begin() ? &std::prev(above)->second : nullptr;
}

std::vector<Area> AreaMap::within(Range range) const {
  std::vector<Area> parts;
  for (auto at = areas_.upper_bound(range.start);
       at != areas_.end() && at->second.range.overlaps(range); ++at) {
    parts.push_back(at->second.within(range));
  }
  return parts;
}

Range AreaMap::first_part(Range range, size_t areas) const {
  for (auto at = areas_.upper_bound(range.start);
       at != areas_.end() && at->second.range.overlaps(range); ++at) {
    if (areas-- == 0) return {range.start, at->second.range.start};
  }
  return range;
}

void AreaMap::put(Area area) {
  erase(area.range);
  if (area.image) ++version_of_images_;
  if (const auto low = areas_.find(area.range.start);
      low != areas_.end() && can_join(low->second, area)) {
    area.range.start = low->second.range.start;
    areas_.erase(low);
  }
  if (const auto high = areas_.upper_bound(area.range.end);
      high != areas_.end() && can_join(area, high->second)) {
    high->second.range.start = area.range.start;
    return;
  }
  const uintptr_t end = area.range.end;
  areas_.emplace(end, std::move(area));
}

void AreaMap::erase(Range range) {
  for (auto at = areas_.upper_bound(range.start);
       at != areas_.end() && at->second.range.overlaps(range);) {
    const Area area = std::move(at->second);
    at = areas_.erase(at);
    if (area.image) ++version_of_images_;
    for (const Range rest : {Range{0, range.start}, Range{range.end, job::kEverywhere.end}}) {
      if (area.range.overlaps(rest)) areas_.emplace(area.range.within(rest).end, area.within(rest));
    }
  }
}

}  // namespace pagelend::pager
