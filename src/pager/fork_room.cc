#include "pager/fork_room.h"

namespace pagelend::pager {
namespace {

/// The process shrinks meanwhile, so it may have enough before another charge is granted.
constexpr Duration kLookInterval = 1ms;
/// With no room for this long, what is left is locked or belongs to stopped processes.
constexpr Duration kMaxStall = 10s;
/// After that the fork is taken to have failed.
constexpr Duration kKeepRoom = 2s;

}  // namespace

ForkRoom::ForkRoom(JobContext& job, const Residency& parent)
    : job_(job),
      parent_(parent),
      gather_(job.node.timers(), [this] { gather(); }),
      expire_(job.node.timers(), [this] {
        forks_ = 0;
        set_pages(0);
      }) {}

ForkRoom::~ForkRoom() { set_pages(0); }

void ForkRoom::make(std::function<void()> ready) {
  ++forks_;
  ready_ = std::move(ready);
  expire_.cancel();
  progressed_ = job_.node.now();
  gather();
}

bool ForkRoom::use() {
  if (forks_ == 0) return false;
  set_pages(pages_ - pages_ / forks_);
  --forks_;
  return true;
}

void ForkRoom::gather() {
  if (!ready_) return;
  const size_t wanted = forks_ * parent_.size();
  if (pages_ < wanted) take(job_.quota.try_charge(wanted - pages_));
  if (pages_ >= wanted || parent_.parked() || job_.node.now() - progressed_ > kMaxStall) {
    expire_.start_in(kKeepRoom);
    return std::exchange(ready_, {})();
  }
  gather_.start_in(kLookInterval);
  if (std::exchange(asking_, true)) return;
  job_.quota.charge(job_.quota.longest_run(), [this, alive = std::weak_ptr(alive_)](Charge charge) {
    if (alive.expired()) return;
    asking_ = false;
    progressed_ = job_.node.now();
    if (ready_) take(std::move(charge));
    gather_.soon();
  });
}

void ForkRoom::take(Charge charge) {
  size_t pages = pages_;
  for (; charge.pages() > 0; ++pages) charge.spend_one();
  set_pages(pages);
}

void ForkRoom::set_pages(size_t pages) {
  if (pages < pages_) job_.quota.release(pages_ - pages);
  job_.node.set_fixed(job_.node.fork_pages, pages_, pages);
}

}  // namespace pagelend::pager
