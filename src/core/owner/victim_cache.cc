#include "core/owner/victim_cache.h"

#include <algorithm>

namespace pagelend {
namespace {

/// With each page, the margin narrows to this part of itself.
constexpr double kMarginKept = 1 - 1.0 / 4096;
/// A node that evicts has less free than this many times its reserve. Any more is for guests.
constexpr size_t kMostReserves = 4;

}  // namespace

VictimCache::VictimCache(Timers& timers, Memory& memory, Placement& placement, PushClient& pushes,
                         OwnerCounters& counters, PassOn pass_on)
    : Guest(memory, Rank::victims),
      memory_(memory),
      placement_(placement),
      pushes_(pushes),
      counters_(counters),
      pass_on_(std::move(pass_on)),
      reserve_(memory_.limit() - memory_.usable()),
      timer_(timers, [this] { pass_on_surplus(); }) {}

void VictimCache::keep(const SetId& set, PageIndex index, Bytes page, Age age) {
  Frame frame = memory_.take_prepaid_frame();
  std::copy(page.begin(), page.end(), frame.bytes().begin());
  const Key key{set, index};
  places_.emplace(key, pages_.insert(pages_.end(), {key, std::move(frame), age}));
  margin_ *= kMarginKept;
  give_way();
}

Frame VictimCache::take(const SetId& set, PageIndex index) {
  const auto place = places_.find({set, index});
  if (place == places_.end()) return {};
  Frame frame = place->second->frame;
  erase(place);
  memory_.charge_frame(frame);
  return frame;
}

void VictimCache::erase(const SetId& set, PageIndex index) {
  if (const auto place = places_.find({set, index}); place != places_.end()) erase(place);
}

void VictimCache::erase(const SetId& set) {
  auto place = places_.lower_bound({set, 0});
  while (place != places_.end() && place->first.first == set) place = erase(place);
}

void VictimCache::give_way() {
  while (size() > memory_.unused()) {
    const Age age = pages_.front().age;
    erase(places_.find(pages_.front().key));
    ++counters_.not_placed;
    if (placement_.would_place(age)) margin_ = std::min(margin_ + 1, static_cast<double>(reserve_));
  }
  if (surplus() > 0) timer_.soon();
}

size_t VictimCache::surplus() const {
  const size_t soon_unused = memory_.unused() + pushes_.pages_in_flight();
  const size_t fitting = soon_unused - std::min(soon_unused, static_cast<size_t>(margin_));
  return size() - std::min({size(), fitting, kMostReserves * reserve_});
}

// A page that waits to be sent still has its frame, and would make the next look surplus too.
// It no longer gives way either, and a silent lender keeps it waiting.
void VictimCache::pass_on_surplus() {
  for (size_t left = surplus(); left > 0 && size() > 0 && memory_.can_spare_frame(); --left) {
    const auto [set, index] = pages_.front().key;
    const Age age = pages_.front().age;
    pass_on_(set, index, take(set, index), age);
  }
  timer_.cancel();
}

VictimCache::Places::iterator VictimCache::erase(Places::iterator place) {
  pages_.erase(place->second);
  return places_.erase(place);
}

}  // namespace pagelend
