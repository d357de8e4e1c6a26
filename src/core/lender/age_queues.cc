#include "core/lender/age_queues.h"

#include <utility>

namespace pagelend {

AgeQueues::AgeQueues() {
  for (uint32_t head = 0; head < kHeads; ++head) links_.push_back({head, head, 0});
}

void AgeQueues::append(uint32_t head, Arena::Cell cell, Stamp stamp) {
  const uint32_t added = kHeads + cell;
  if (added >= links_.size()) {
    links_.resize(added + 1);
    pinned_.resize(cell + 1);
  }
  const uint32_t last = std::exchange(links_[head].previous, added);
  links_[last].next = added;
  links_[added] = {last, head, stamp};
  pinned_[cell] = head == kPinnedHead;
}

void AgeQueues::add(Arena::Cell cell, Age age, Time now) {
  const Age head = std::min<Age>(age, kAgeBuckets - 1);
  const Stamp stamp = stamp_of(now - start_of(head));
  append(head, cell, stamp);
  counter_.add(stamp, now);
}

void AgeQueues::add_pinned(Arena::Cell cell) { append(kPinnedHead, cell, 0); }

void AgeQueues::remove(Arena::Cell cell, Time now) {
  const Link link = links_[kHeads + cell];
  links_[link.previous].next = link.next;
  links_[link.next].previous = link.previous;
  if (!is_pinned(cell)) counter_.remove(link.stamp, now);
}

void AgeQueues::move(Arena::Cell from, Arena::Cell to) {
  const Link link = links_[kHeads + to] = links_[kHeads + from];
  links_[link.previous].next = links_[link.next].previous = kHeads + to;
  pinned_[to] = pinned_[from];
}

std::optional<Arena::Cell> AgeQueues::oldest(Time now) const {
  std::optional<Arena::Cell> cell;
  Duration longest = -1ns;
  for (uint32_t head = 0; head < kAgeBuckets; ++head) {
    const uint32_t first = links_[head].next;
    if (first == head) continue;
    if (const Duration unused = since(links_[first].stamp, now); unused > longest) {
      longest = unused;
      cell = first - kHeads;
    }
  }
  const uint32_t pinned = links_[kPinnedHead].next;
  return cell || pinned == kPinnedHead ? cell : pinned - kHeads;
}

}  // namespace pagelend
