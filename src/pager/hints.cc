#include "pager/hints.h"

namespace pagelend::pager {
namespace {

/// Further ones are ignored.
constexpr size_t kMaxHints = 4096;
constexpr size_t kMaxUnderWay = 2 * kSlicePages;
constexpr Duration kLookInterval = 5ms;

}  // namespace

Hints::Hints(JobContext& job, AddressSpace& space, Loader& loader, Evictor& evictor)
    : job_(job),
      space_(space),
      loader_(loader),
      evictor_(evictor),
      follow_(job.node.chores, [this] { follow(); }),
      look_again_(job.node.timers(), [this] { follow_.ask(); }) {}

void Hints::will_need(Range range) {
  add({range.within({0, range.start + job_.quota.limit() / 8 * kPageBytes}), true});
}

size_t Hints::hide(Range range) {
  const size_t limit = job_.quota.limit();
  if (!range.empty()) {
    if (range.bytes() / kPageBytes < limit / 16 || space_.residency().size() < limit / 4) return 0;
    page_out(range);
  }
  size_t pages = space_.residency().leaving();
  for (const Hint& hint : hints_) pages += hint.needed ? 0 : hint.left.bytes() / kPageBytes;
  return pages;
}

void Hints::add(Hint hint) {
  if (hints_.size() < kMaxHints) hints_.push_back(hint);
  if (hints_.size() == 1) follow();
}

void Hints::follow() {
  auto& [left, needed] = hints_.front();
  if (needed ? loader_.paused() || loader_.under_way() > kMaxUnderWay
             : space_.residency().leaving() > kMaxUnderWay) {
    return look_again_.start_in(kLookInterval);
  }
  const Range slice =
      needed ? left.within({0, left.start + kSlicePages * kPageBytes}) : space_.first_slice(left);
  needed ? fetch(slice) : evictor_.page_out(slice);
  left.start = slice.end;
  if (left.empty()) hints_.pop_front();
  if (!hints_.empty()) follow_.ask();
}

void Hints::fetch(Range slice) {
  std::vector<uintptr_t> addresses;
  for (uintptr_t at = slice.start; at < slice.end; at += kPageBytes) addresses.push_back(at);
  loader_.prefetch(addresses, Urgency::ahead);
}

}  // namespace pagelend::pager
