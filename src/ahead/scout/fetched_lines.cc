#include "ahead/scout/fetched_lines.h"

#include <algorithm>

#include "lines/window.h"

namespace pagelend::ahead {

bool read_fetched_line(const JobMemory& job, uint64_t window, uint64_t address, std::byte* line) {
  using lines::LineCache;
  const uint64_t cache = window + offsetof(lines::Window, cache);
  uint32_t size = 0;
  job.read(cache + offsetof(LineCache, lines), std::as_writable_bytes(std::span(&size, 1)));
  if (size == 0) return false;

  const uint64_t number = address >> lines::kLineBits;
  const size_t set = LineCache::set_of(number, size);
  std::array<uint64_t, LineCache::kWays> tags{};
  job.read(cache + offsetof(LineCache, tags) + set * sizeof(uint64_t),
           std::as_writable_bytes(std::span(tags)));
  const size_t way =
      std::ranges::find(tags, number, [](uint64_t tag) { return tag >> LineCache::kTurnBits; }) -
      tags.begin();
  return way < tags.size() &&
         job.read(cache + offsetof(LineCache, bytes) + (set + way) * lines::kLineBytes,
                  {line, lines::kLineBytes}) == lines::kLineBytes;
}

}  // namespace pagelend::ahead
