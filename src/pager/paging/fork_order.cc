#include "pager/paging/fork_order.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxRanges = 4096;

void add(std::vector<Range>& ranges, Range range) {
  ranges.size() < kMaxRanges ? ranges.push_back(range) : ranges.assign(1, job::kEverywhere);
}

}  // namespace

void ForkOrder::changed(const KernelMessage& event) {
  event.kind == KernelMessage::Kind::move
      ? moved(event.range, {event.to, event.to + event.range.bytes()})
      : emptied(event.range);
  if (event.kind != KernelMessage::Kind::unmap) return;
  for (const auto& doubts : unsettled_) add(doubts->perhaps_unmapped, event.range);
}

void ForkOrder::emptied(Range range) {
  if (range.within(announced_) != range) add(recent_, range);
}

// A discard takes effect after its event has been read, so it is never late. But a late move has
// put other pages at its target.
void ForkOrder::moved(Range from, Range to) {
  if (from.within(announced_) != from) {
    add(recent_, from);
    add(recent_, to);
  }
  for (const auto& doubts : unsettled_) add(doubts->unknown, to);
}

void ForkOrder::forked() {
  untaken_.push_back(unsettled_.emplace_back(std::make_shared<ForkDoubts>(ForkDoubts{recent_})));
}

bool ForkOrder::has_doubts() const {
  const auto is_doubtful = [](const auto& doubts) { return !doubts->empty(); };
  return has_recent() || std::ranges::any_of(untaken_, is_doubtful) ||
         std::ranges::any_of(unsettled_, is_doubtful);
}

void ForkOrder::calm() {
  recent_.clear();
  unsettled_.clear();
}

std::shared_ptr<ForkDoubts> ForkOrder::take_doubts() {
  if (untaken_.empty()) return std::make_shared<ForkDoubts>();
  auto doubts = std::move(untaken_.front());
  untaken_.pop_front();
  return doubts;
}

}  // namespace pagelend::pager
