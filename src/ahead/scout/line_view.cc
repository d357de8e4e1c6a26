#include "ahead/scout/line_view.h"

namespace pagelend::ahead {

using lines::LineCache;

void LineView::use(const lines::Window* window, std::span<const PatchedLoad> loads) {
  window_ = window;
  loads_.clear();
  for (const PatchedLoad& load : loads) loads_.push_back(load.address);
  std::ranges::sort(loads_);
}

bool LineView::serves(uint64_t rip, uint64_t address) const {
  return is_open() && window_->map.is_absent(address) && std::ranges::binary_search(loads_, rip);
}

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
