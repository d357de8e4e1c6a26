#include "core/owner/source_choice.h"

#include <algorithm>

namespace pagelend {
namespace {

constexpr int64_t kWidest = 512;
constexpr size_t kMaxPushesEarned = 512;
/// A stall of the daemon makes every read late, so no read counts more often than this.
constexpr int64_t kMaxPenalty = 4;
/// Lenders send pages one after another, at about the speed of a 10 Gb/s link.
constexpr Duration kLenderTimeAPage = 7us;
constexpr size_t kMaxBacklog = 256;
/// What a shard's fault takes beyond its round trip.
constexpr Duration kShardTime = 60us;
/// A slower disk is never preferred, however slow the network is for the moment.
constexpr Duration kSlowestQuickRead = 1ms;
/// A sample that takes less than this may only have waited behind a quick disk's writes.
constexpr Duration kSlowSample = 3ms;
/// For all sets together.
constexpr Duration kRestAfterSlowSample = 2s;
constexpr Duration kTimingLasts = 4ms;
/// Several reviews of a process's lines pass in this time.
constexpr Duration kBorrowAfterLine = 200ms;

}  // namespace

bool SourceChoice::lenders_have_room() const {
  return borrowing_.placement.would_place(kAgeBuckets - 1);
}

void SourceChoice::wants_line() {
  if (disk_is_quick() && !lenders_have_room()) return;
  window_ = kNarrowest;
  borrows_until_ = borrowing_.context.now() + kBorrowAfterLine;
  review_shards();
}

bool SourceChoice::must_borrow() const {
  return spares_disk_ || borrowing_.always || borrowing_.context.now() < borrows_until_;
}

bool SourceChoice::choose_disk(size_t reading) {
  if (shards_.prefers_shards()) return false;
  if (std::cmp_less(reading, window_)) return true;
  if (disk_is_quick()) pushes_earned_ = std::min(pushes_earned_ + 1, kMaxPushesEarned);
  return false;
}

// A lent page also costs a push, two passes of the cipher and the lender's time, so the disk wins
// unless it takes half as long again.
Duration SourceChoice::allowance(size_t backlog) const {
  return std::min(borrowing_.links.round_trip() * 3 / 2, kSlowestQuickRead) +
         static_cast<int64_t>(std::min(backlog, kMaxBacklog)) * kLenderTimeAPage;
}

void SourceChoice::serve_shards(const std::shared_ptr<Locators>& table) {
  if (table_ == table) return;
  table_ = table;
  review_shards();
}

void SourceChoice::fetched(size_t pages) {
  shards_.fetched(pages);
  review_shards();
}

void SourceChoice::review_shards() {
  if (!table_) return;
  if (const Time now = borrowing_.context.now(); shards_.is_due(now))
    shards_.review(now, disk_is_quick() && lenders_have_room());
  table_->set_closed(prefers_disk());
}

// A shard does not wait for the loop, so here the loop's other work counts against the disk.
void SourceChoice::timed(size_t pages, size_t backlog, Duration took, Duration busy) {
  const auto streamed = static_cast<int64_t>(pages > 1 ? std::min(backlog, kMaxBacklog) : 0);
  const Duration by_shard = borrowing_.links.shortest_round_trip() + kShardTime;
  shards_.read(pages, took > by_shard * 5 / 4 + streamed * kLenderTimeAPage);
  vote(pages, backlog, took, busy);
  review_shards();
}

void SourceChoice::vote(size_t pages, size_t backlog, Duration took, Duration busy) {
  if (must_borrow()) return;
  const Duration allowed = allowance(backlog);
  // That the disk keeps up with lenders in bulk does not show that it would for one fault.
  if (!disk_is_quick() && took > allowance(1) && took <= allowed) return;
  timed_until_ = borrowing_.context.now() + kTimingLasts;
  // A lender's answer would have waited for the node too.
  if (took > allowed && took - busy <= allowed) return;
  const int64_t votes = took <= allowed ? 1 : -std::min(took / allowed, kMaxPenalty);
  // A disk that was late only because of its queue is still worth one read at a time.
  const bool queued = disk_is_quick() && took <= static_cast<int64_t>(backlog) * allowance(1);
  window_ =
      std::clamp(window_ + votes * static_cast<int64_t>(pages), queued ? 1 : kNarrowest, kWidest);
  if (took <= kSlowestQuickRead) borrowing_.links.keep_timed();
}

bool SourceChoice::start_sample() {
  const Time now = borrowing_.context.now();
  if (must_borrow() || now < std::max(timed_until_, borrowing_.next_disk_sample)) return false;
  borrowing_.next_disk_sample = now + kRestAfterSlowSample;
  return true;
}

void SourceChoice::sampled(Duration took) {
  const int64_t before = window_;
  timed(1, 1, took, {});
  if (took >= kSlowSample) return;
  window_ = std::max(window_, before);
  review_shards();
  borrowing_.next_disk_sample = timed_until_;
}

}  // namespace pagelend
