#include "store/unwritten_slots.h"

#include "core/base/lines.h"

namespace pagelend {

void UnwrittenSlots::hold(PageIndex slot, Frame frame) {
  if (held_.insert_or_assign(slot, Held{std::move(frame)}).second) ++held_near_[near(slot)];
}

Frame UnwrittenSlots::held(PageIndex slot) const {
  const auto found = held_.find(slot);
  return found == held_.end() ? Frame() : found->second.frame;
}

void UnwrittenSlots::written(PageIndex slot, bool is_shared) {
  const auto found = held_.find(slot);
  if (found == held_.end()) return;
  Held page = std::move(found.value());
  drop(slot);
  if (page.evicted || is_shared) set_->evicted(slot, std::move(page.frame), page.age);
}

// The set may know what a slot holds before it has been given the page.
void UnwrittenSlots::forget(PageIndex slot) {
  drop(slot);
  set_->forget(slot);
}

void UnwrittenSlots::fetch(PageIndex slot, Urgency urgency, FetchDone done) {
  if (!holds(slot)) return set_->fetch(slot, urgency, std::move(done));
  const auto found = held_.find(slot);
  found.value().evicted = false;
  const Frame frame = found->second.frame;
  done({.outcome = Outcome::local, .bytes = frame.bytes(), .frame = &frame});
}

void UnwrittenSlots::hurry(PageIndex slot) {
  if (!holds(slot)) set_->hurry(slot);
}

void UnwrittenSlots::fetch_lines(std::span<LineRequest> requests,
                                 const std::shared_ptr<LineReceiver>& receiver) {
  const std::span<LineRequest> rest = std::ranges::partition(
      requests, [this](const LineRequest& request) { return holds(request.page); });
  for (const LineRequest& request : std::span(requests.data(), rest.data())) {
    const Bytes page = held_.at(request.page).frame.bytes();
    std::memcpy(request.into, &page[request.line * kLineBytes], kLineBytes);
    receiver->end({&request, 1}, LineReceiver::End::landed);
  }
  set_->fetch_lines(rest, receiver);
}

void UnwrittenSlots::evicted(PageIndex slot, Frame frame, Age age) {
  if (!holds(slot)) return set_->evicted(slot, std::move(frame), age);
  const auto found = held_.find(slot);
  found.value().evicted = true;
  found.value().age = age;
}

}  // namespace pagelend
