#include "heap/limits/fork_flush.h"

namespace pagelend::pager {
namespace {

/// A parent with less than this part of the job's memory passes too little on to matter.
constexpr size_t kLeastPart = 8;
/// A slice of pages that takes longer to leave is not waited for, nor are the rest.
constexpr Duration kMaxSliceTime = 1s;
constexpr Duration kLookInterval = 1ms;

}  // namespace

ForkFlush::ForkFlush(Timers& timers, const Quota& quota, const Residency& parent, Evictor& evictor)
    : timers_(timers), quota_(quota), parent_(parent), evictor_(evictor), go_on_(timers, [this] {
        go_on();
      }) {}

void ForkFlush::inherit(ForkFlush& parent) {
  if (!parent.children_) parent.children_ = std::make_shared<char>();
  siblings_ = parent.children_;
}

void ForkFlush::run(std::function<void()> done) {
  if (children_.use_count() == 1) return done();
  left_ = parent_.size();
  if (left_ <= std::max(quota_.spare(), quota_.limit() / kLeastPart)) return done();
  done_ = std::move(done);
  give_up_at_ = timers_.now() + kMaxSliceTime;
  go_on();
}

// It makes one pass, since other threads may bring pages back and pinned ones stay.
void ForkFlush::go_on() {
  if (left_ + parent_.leaving() == 0 || parent_.parked() || timers_.now() > give_up_at_) {
    return std::exchange(done_, {})();
  }
  if (left_ > 0 && parent_.leaving() < kSlicePages) {
    const size_t pages = std::min(left_, kSlicePages);
    left_ -= pages;
    evictor_.trim(pages);
    give_up_at_ = timers_.now() + kMaxSliceTime;
  }
  go_on_.start_in(kLookInterval);
}

}  // namespace pagelend::pager
