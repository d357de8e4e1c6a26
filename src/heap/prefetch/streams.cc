#include "heap/prefetch/streams.h"

#include <algorithm>

namespace pagelend::pager {
namespace {

/// A walk enters a page within a cache line of its edge.
constexpr uintptr_t kEdgeBytes = 64;
/// A stream is followed across this many resident pages.
constexpr int64_t kMaxWalked = 64;
/// Each miss scores 1 if it came by a crossing, this if it only seemed to, and else 0. Crossings
/// are followed while the mean of about `kMemory` scores is high enough.
constexpr double kFalseCrossing = -10;
constexpr double kLeastScore = 0.1;
constexpr int kMemory = 64;

/// The way of a walk that enters its page at this address: 1, -1, or 0 if none would.
int64_t step_into(uintptr_t address, uintptr_t origin) {
  if (address < origin + kEdgeBytes) return 1;
  return address >= origin + kPageBytes - kEdgeBytes ? -1 : 0;
}

int64_t number_of(uintptr_t origin) { return static_cast<int64_t>(origin / kPageBytes); }

}  // namespace

Streams::Streams(const Quota& quota, AddressSpace& space, Loader& loader)
    : quota_(quota), space_(space), loader_(loader), read_ahead_(quota.limit()) {}

void Streams::after_fetch(const Miss& miss) {
  const int64_t step = step_into(miss.address, miss.origin);
  const int64_t page = number_of(miss.origin);
  if (!miss.under_way) read_ahead_.missed(page);
  fetch(miss.origin, read_ahead_.on_fault(page, walked_to(step, miss.origin, kMaxWalked)),
        miss.write);
  if (!miss.under_way) follow_crossing(step, miss.origin, miss.write);
}

// How far a walk could have come without a miss, up to `most` pages. Negative if it goes down.
int64_t Streams::walked_to(int64_t step, uintptr_t origin, int64_t most) {
  int64_t pages = 0;
  for (; step != 0 && pages < most; ++pages) {
    origin -= static_cast<uintptr_t>(step) * kPageBytes;
    const PageRef page = space_.table().find(step > 0 ? origin + kPageBytes - 1 : origin);
    if (!page || page->state == Page::State::absent) break;
  }
  return step * pages;
}

// Sorting and merging make thousands of short walks at once, which no table of streams can hold.
// But a walk shows in a single fault: it comes at the edge of the page, from a neighbour that is
// present. Random reads of aligned blocks come at the edge too, but often from no such neighbour.
// And a random record that spans two pages often has a miss at its start just before.
void Streams::follow_crossing(int64_t step, uintptr_t origin, bool write) {
  const uintptr_t behind = origin - static_cast<uintptr_t>(step) * kPageBytes;
  const bool crossed = walked_to(step, origin, 1) != 0 && std::ranges::count(starts_, behind) == 0;
  if (!crossed) starts_[next_start_++ % starts_.size()] = origin;
  score_ += ((crossed ? 1 : step != 0 ? kFalseCrossing : 0) - score_) / kMemory;
  if (!crossed || score_ < kLeastScore) return;
  fetch(origin, {number_of(origin) + step, step, quota_.longest_run()}, write);
}

void Streams::fetch(uintptr_t origin, ReadAhead::Pages pages, bool write) {
  if (pages.count == 0) return;
  std::vector<uintptr_t> addresses(pages.count);
  int64_t distance = pages.first - number_of(origin);
  for (uintptr_t& address : addresses) {
    address = origin + static_cast<uintptr_t>(distance) * kPageBytes;
    distance += pages.stride;
  }
  loader_.guess(std::move(addresses), Urgency::ahead, write);
}

}  // namespace pagelend::pager
