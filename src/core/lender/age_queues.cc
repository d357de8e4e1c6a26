#include "core/lender/age_queues.h"

#include <utility>

namespace pagelend {

AgeQueues::AgeQueues() {
  for (uint32_t head = 0; head < kAgeBuckets; ++head) links_.push_back({head, head, 0});
}

void AgeQueues::add(Arena::Cell cell, Age age, Time now) {
  const uint32_t head = std::min<Age>(age, kAgeBuckets - 1);
  const uint32_t added = kAgeBuckets + cell;
  if (added >= links_.size()) links_.resize(added + 1);
  const uint32_t last = std::exchange(links_[head].previous, added);
  links_[last].next = added;
  links_[added] = {last, head, stamp_of(now - start_of(static_cast<Age>(head)))};
  counter_.add(links_[added].stamp, now);
}

void AgeQueues::remove(Arena::Cell cell, Time now) {
  const Link link = links_[kAgeBuckets + cell];
  links_[link.previous].next = link.next;
  links_[link.next].previous = link.previous;
  counter_.remove(link.stamp, now);
}

void AgeQueues::move(Arena::Cell from, Arena::Cell to) {
  const Link link = links_[kAgeBuckets + to] = links_[kAgeBuckets + from];
  links_[link.previous].next = links_[link.next].previous = kAgeBuckets + to;
}

std::optional<Arena::Cell> AgeQueues::oldest(Time now) const {
  std::optional<Arena::Cell> cell;
  Duration longest = -1ns;
  for (uint32_t head = 0; head < kAgeBuckets; ++head) {
    const uint32_t first = links_[head].next;
    if (first == head) continue;
    if (const Duration unused = since(links_[first].stamp, now); unused > longest) {
      longest = unused;
      cell = first - kAgeBuckets;
    }
  }
  return cell;
}

}  // namespace pagelend
