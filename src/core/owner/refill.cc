#include "core/owner/refill.h"

namespace pagelend {
namespace {

/// A disk serves four requests at once, and one is left for faults.
constexpr size_t kMaxReads = 3;
constexpr Duration kBetweenTurns = 200us;
/// Twice what a hard disk needs for all of them.
constexpr Duration kLongestRead = 50ms;
constexpr Duration kFirstRest = 25ms;
constexpr Duration kLongestRest = 3200ms;

}  // namespace

Refill::Refill(Borrowing& borrowing, ResidentSet& resident)
    : borrowing_(borrowing),
      resident_(resident),
      read_pages_(std::clamp<size_t>(borrowing.memory.limit() / 64, 1, Backing::kMaxReadPages)),
      turns_(borrowing.context.timers, [this] { give_turns(); }) {}

void Refill::wake(Source& source) {
  if (std::ranges::find(waiting_, &source) == waiting_.end()) waiting_.push_back(&source);
  turns_.no_later_than(borrowing_.context.now() + kBetweenTurns);
}

bool Refill::is_starved() const {
  return reading_ > 0 && borrowing_.context.now() > progressed_ + kLongestRead &&
         borrowing_.memory.awaited() == 0 && borrowing_.memory.room() >= span_beside_fault() &&
         borrowing_.context.now() >= rest_until_ &&
         borrowing_.placement.would_place(kAgeBuckets - 1);
}

void Refill::took(size_t pages) {
  if (reading_ == 0) progressed();
  reading_ += pages;
  borrowing_.memory.force_charge(pages);
}

void Refill::arrived(size_t pages) {
  borrowing_.memory.release(pages);
  reading_ -= pages;
  turns_.no_later_than(borrowing_.context.now() + kBetweenTurns);
}

// Only free memory is refilled. Displacing others' pages would only make holes elsewhere.
void Refill::give_turns() {
  Placement& placement = borrowing_.placement;
  if (!placement.would_place(kAgeBuckets - 1)) waiting_.clear();
  if (rests()) {
    keep_headroom(false);
    if (!waiting_.empty()) turns_.start_at(rest_until_);
    return;
  }
  keep_headroom(!waiting_.empty());
  const size_t reads = recently_rested() ? 1 : kMaxReads;
  if (waiting_.empty() || reading_ + read_pages_ > reads * read_pages_) return;
  if (borrowing_.memory.awaited() == 0 && borrowing_.memory.room() >= read_pages_) {
    Source* source = waiting_.front();
    waiting_.pop_front();
    not_placed_ = borrowing_.counters.not_placed;
    if (source->refill_some(read_pages_)) wake(*source);
  }
  turns_.no_later_than(borrowing_.context.now() + kBetweenTurns);
}

// Placement's word is a guess. While pages find no lender after all, reading more is wasted.
bool Refill::rests() {
  const Time now = borrowing_.context.now();
  if (not_placed_ && borrowing_.counters.not_placed - *not_placed_ > read_pages_ / 4) {
    rest_ = recently_rested() ? std::clamp(2 * rest_, kFirstRest, kLongestRest) : kFirstRest;
    rest_until_ = now + rest_;
    not_placed_.reset();
  }
  return now < rest_until_;
}

bool Refill::recently_rested() const {
  return rest_ > 0ms && borrowing_.context.now() < rest_until_ + 2 * rest_;
}

void Refill::keep_headroom(bool wanted) {
  if (std::exchange(has_headroom_, wanted) == wanted) return;
  const auto pages = static_cast<ptrdiff_t>(read_pages_);
  resident_.add_headroom(wanted ? pages : -pages);
}

}  // namespace pagelend
