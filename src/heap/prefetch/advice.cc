#include "heap/prefetch/advice.h"

namespace pagelend::pager {
namespace {

/// Further ones are ignored.
constexpr size_t kMaxHints = 4096;
constexpr size_t kMaxUnderWay = 2 * kSlicePages;
constexpr Duration kLookInterval = 5ms;

}  // namespace

Advice::Advice(Slicer& slicer, const Quota& quota, AddressSpace& space, Loader& loader,
               Evictor& evictor)
    : quota_(quota),
      space_(space),
      loader_(loader),
      evictor_(evictor),
      follow_(slicer, [this] { follow(); }),
      look_again_(slicer.timers(), [this] { follow_.ask(); }) {}

void Advice::will_need(Range range) {
  add({range.within({0, range.start + quota_.limit() / 8 * kPageBytes}), true});
}

size_t Advice::hide(Range range) {
  const size_t limit = quota_.limit();
  if (!range.empty()) {
    loader_.known_access().forget(range);
    if (range.bytes() / kPageBytes < limit / 16 || space_.residency().size() < limit / 4) return 0;
    page_out(range);
  }
  size_t pages = space_.residency().leaving();
  for (const Hint& hint : advice_) pages += hint.needed ? 0 : hint.left.bytes() / kPageBytes;
  return pages;
}

void Advice::add(Hint hint) {
  if (advice_.size() < kMaxHints) advice_.push_back(hint);
  if (advice_.size() == 1) follow();
}

void Advice::follow() {
  auto& [left, needed] = advice_.front();
  if (needed ? loader_.paused() || loader_.under_way() > kMaxUnderWay
             : space_.residency().leaving() > kMaxUnderWay) {
    return look_again_.start_in(kLookInterval);
  }
  const Range slice =
      needed ? left.within({0, left.start + kSlicePages * kPageBytes}) : space_.first_slice(left);
  needed ? fetch(slice) : evictor_.page_out(slice);
  left.start = slice.end;
  if (left.empty()) advice_.pop_front();
  if (!advice_.empty()) follow_.ask();
}

void Advice::fetch(Range slice) {
  std::vector<uintptr_t> addresses;
  for (uintptr_t at = slice.start; at < slice.end; at += kPageBytes) addresses.push_back(at);
  loader_.prefetch(addresses, Urgency::ahead);
}

}  // namespace pagelend::pager
