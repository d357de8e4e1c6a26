#include "heap/paging/fork_order.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxRanges = 4096;

template <class T>
void add(std::vector<T>& ranges, const T& range) {
  ranges.size() < kMaxRanges ? ranges.push_back(range) : ranges.assign(1, T{job::kEverywhere});
}

}  // namespace

void ForkOrder::changed(const KernelMessage& event) {
  event.kind == KernelMessage::Kind::move
      ? moved(event.range, {event.to, event.to + event.range.bytes()})
      : emptied({event.range, event.outcome});
  if (event.kind != KernelMessage::Kind::unmap) return;
  for (const auto& each : given_) {
    if (const auto doubts = each.lock()) add(doubts->replaced, event.range);
  }
  const bool is_announced = event.range.within(announced_) == event.range;
  for (const auto& doubts :
       std::span(unsettled_).subspan(is_announced ? forks_before_announcement_ : 0)) {
    add(doubts->perhaps_unmapped, {event.range, event.outcome});
  }
}

void ForkOrder::emptied(const DoubtedRange& doubt) {
  if (doubt.range.within(announced_) != doubt.range) add(recent_, doubt);
}

// A discard takes effect after its event has been read, so it is never late. But a late move has
// put other pages at its target.
void ForkOrder::moved(Range from, Range to) {
  if (from.within(announced_) != from) {
    add(recent_, {from});
    add(recent_, {to});
  }
  for (const auto& doubts : unsettled_) add(doubts->unknown, {to});
}

void ForkOrder::forked() {
  const auto doubts = std::make_shared<ForkDoubts>(inherited_);
  for (const DoubtedRange& doubt : recent_) add(doubts->unknown, doubt);
  untaken_.push_back(unsettled_.emplace_back(doubts));
  std::erase_if(given_, [](const auto& each) { return each.expired(); });
  given_.push_back(doubts);
}

ForkDoubts ForkOrder::all_doubts() const {
  ForkDoubts all = inherited_;
  for (const DoubtedRange& doubt : recent_) add(all.unknown, doubt);
  for (const auto& each : given_) {
    const auto doubts = each.lock();
    if (!doubts) continue;
    for (const DoubtedRange& doubt : doubts->unknown) add(all.unknown, doubt);
    for (const DoubtedRange& doubt : doubts->perhaps_unmapped) add(all.perhaps_unmapped, doubt);
  }
  return all;
}

void ForkOrder::calm() {
  recent_.clear();
  unsettled_.clear();
  forks_before_announcement_ = 0;
  inherited_ = {};
}

std::shared_ptr<ForkDoubts> ForkOrder::take_doubts() {
  if (untaken_.empty()) return std::make_shared<ForkDoubts>();
  auto doubts = std::move(untaken_.front());
  untaken_.pop_front();
  return doubts;
}

}  // namespace pagelend::pager
