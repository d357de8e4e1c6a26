#include "heap/limits/fork_room.h"

namespace pagelend::pager {
namespace {

/// The process shrinks meanwhile, so it may have enough before another charge is granted.
constexpr Duration kLookInterval = 1ms;
/// With no room for this long, what is left is locked or belongs to stopped processes.
constexpr Duration kMaxStall = 10s;
/// After that a fork loses its room, and is taken to have failed unless it is still under way.
constexpr Duration kKeepRoom = 2s;
/// The same for one that has to wait for a take-over to end.
constexpr Duration kKeepInherited = 120s;
/// Room is made for this many at once. Further children wait for theirs inside the fork.
constexpr size_t kMaxForks = 4;
/// A process cannot evict while it is copied, so this part more is left free for other jobs.
constexpr size_t kSparePart = 128;
/// Room is held for the child's tables too, which are charged with a third more and its areas.
/// Beyond this part, it might never be had.
constexpr size_t kMostPartForTables = 32;
constexpr size_t kSmallPart = 4;

}  // namespace

ForkRoom::ForkRoom(Timers& timers, Quota& quota, FixedPages& fork_pages, AddressSpace& parent)
    : timers_(timers),
      quota_(quota),
      fork_pages_(fork_pages),
      parent_(parent),
      gather_(timers, [this] { gather(); }),
      expire_(timers,
              [this] {
                record_->count = forks_ = std::min(forks_, most_under_way());
                set_pages(0);
                if (forks_ > 0) expire_.start_in(kKeepRoom);
              }),
      keep_(timers, [this] { record_->count = std::min(record_->count, forks_); }) {}

ForkRoom::~ForkRoom() { set_pages(0); }

void ForkRoom::make(std::function<void()> ready) {
  forks_ = std::min(forks_ + 1, std::max(most_under_way() + 1, kMaxForks));
  ready_ = std::move(ready);
  expire_.cancel();
  progressed_ = timers_.now();
  gather();
}

void ForkRoom::inherit(const kept::Estate::Node& process) {
  const auto earlier = process.newest<kept::ExpectedForks>();
  record_->count = forks_ = earlier ? (*earlier)->count : 0;
  if (forks_ > 0) expire_.start_in(kKeepInherited);
}

// The fork stays in the record until the child has one.
bool ForkRoom::pass_to(Residency& child, std::shared_ptr<void> pause) {
  if (forks_ == 0) return false;
  const size_t room = pages_ / forks_--;
  set_pages(pages_ - room);
  keep_.soon();
  child.charge_inherited(stalled_ ? SIZE_MAX : room, std::move(pause));
  return true;
}

void ForkRoom::gather() {
  if (!ready_) return;
  const size_t needed = std::min(forks_, kMaxForks) * parent_.residency().size();
  const size_t tables =
      std::min(2 * parent_.table_bytes() / kPageBytes, quota_.limit() / kMostPartForTables);
  const size_t wanted = needed + needed / kSparePart + tables;
  const size_t before = pages_;
  const bool stalled = timers_.now() - progressed_ > kMaxStall;
  // A large process that is stopped cannot shrink, so its room would come from other jobs alone.
  if (parent_.residency().parked() && needed > quota_.limit() / kSmallPart && !stalled) {
    set_pages(0);
    return gather_.start_in(kLookInterval);
  }
  // Each charge may have to drop a hosted page.
  if (pages_ < wanted) take(quota_.try_charge(std::min(wanted - pages_, kSlicePages)));
  if (pages_ >= wanted || stalled) {
    stalled_ = pages_ < wanted;
    set_pages(std::min(pages_, needed + tables));
    tables_ = pages_ - std::min(pages_, needed);
    expire_.start_in(kKeepRoom);
    record_->count = forks_;
    return std::exchange(ready_, {})();
  }
  if (pages_ > before) return gather_.start_in(1ns);
  gather_.start_in(kLookInterval);
  if (std::exchange(asking_, true)) return;
  const auto charged = [this](Charge charge) {
    asking_ = false;
    progressed_ = timers_.now();
    if (ready_) take(std::move(charge));
    gather_.soon();
  };
  quota_.charge(quota_.longest_run(), lifetime_.guard(charged));
}

void ForkRoom::take(Charge charge) {
  size_t pages = pages_;
  for (; charge.pages() > 0; ++pages) charge.spend_one();
  set_pages(pages);
}

void ForkRoom::set_pages(size_t pages) {
  if (pages < pages_) quota_.release(pages_ - pages);
  fork_pages_.set(pages_, pages);
}

}  // namespace pagelend::pager
