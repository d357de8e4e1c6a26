#include "ahead/scout/line_view.h"

namespace pagelend::ahead {

using lines::LineCache;

const std::byte* LineView::find(uint64_t address) const {
  const LineCache& cache = window_->cache;
  const uint64_t line = address >> lines::kLineBits;
  const size_t set = LineCache::set_of(line, cache.lines);
  for (size_t way = set; way < set + LineCache::kWays; ++way) {
    if (cache.tags[way] >> LineCache::kTurnBits == line) return cache.bytes[way].data();
  }
  return nullptr;
}

bool LineView::has_come(uint64_t address) const {
  return !is_open() || find(address) != nullptr || !window_->map.is_absent(address);
}

}  // namespace pagelend::ahead
