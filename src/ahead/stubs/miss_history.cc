#include "ahead/stubs/miss_history.h"

#include <algorithm>

namespace pagelend::lines {
namespace {

/// A page is hot once it has missed `kHotMisses` times, each within so many misses of the last as
/// this part of the resident pages.
constexpr uint32_t kMemoryDivisor = 16;
constexpr uint32_t kHotMisses = 4;
/// A page stays for at least as long as it takes to replace this part of the memory.
constexpr uint32_t kRepeatDivisor = 100;
/// Misses that are closer than this are taken for one object's, which spans some lines.
constexpr uint32_t kSameObject = 32;
/// These take 1.5 MB, and are enough for a job of 8 GB.
constexpr size_t kMaxEntries = size_t{1} << 17U;

}  // namespace

MissHistory::MissHistory(size_t resident_pages)
    : resident_pages_(static_cast<uint32_t>(resident_pages)),
      entries_(std::clamp<size_t>(2 * resident_pages / kMemoryDivisor, 1, kMaxEntries)) {}

MissHistory::Verdict MissHistory::missed(uint64_t page) {
  const uint64_t hash = mix(page);
  const auto tag = static_cast<uint32_t>(hash >> 32U);
  Entry& entry = entries_[hash % entries_.size()];
  const uint32_t gap = ++misses_ - entry.when;
  if (entry.tag != tag || gap > std::max(resident_pages_ / kMemoryDivisor, 2 * kSameObject)) {
    entry = {tag, misses_, 1};
    return {};
  }
  if (gap > kSameObject) entry = {tag, misses_, entry.count + 1};
  return {.is_repeat = gap <= std::max(resident_pages_ / kRepeatDivisor, kSameObject),
          .is_hot = entry.count >= kHotMisses};
}

}  // namespace pagelend::lines
