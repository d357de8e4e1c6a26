#include "core/memory/memory.h"

#include <algorithm>

#include "core/base/check.h"

namespace pagelend {
namespace {

// Address space only: for the evictions that are under way when frames become short. Each process
// may have 32, and the arena's further blocks hold those of half a million.
constexpr size_t kSpareFrames = 65536;
// Free frames that may stay resident on top of the limit (a small node has fewer), and within it.
constexpr size_t kWarmFrames = 64;
constexpr size_t kMaxSpareWarmFrames = 512;

}  // namespace

Frame::Frame(const Frame& other) : memory_(other.memory_), cell_(other.cell_) {
  if (memory_ != nullptr) PL_CHECK(++memory_->frame_uses_[cell_].copies != 0);
}

Frame::~Frame() {
  if (memory_ == nullptr || --memory_->frame_uses_[cell_].copies != 0) return;
  memory_->frames_.give_back(cell_);
  const size_t charged = memory_->frame_uses_[cell_].charged ? 1 : 0;
  memory_->charged_frames_ -= charged;
  charged == 1 ? memory_->release(1) : memory_->cool_frames();
}

Memory::Memory(Timers& timers, size_t limit_pages, size_t page_bytes)
    : timers_(timers),
      page_bytes_(page_bytes),
      limit_(limit_pages),
      tuning_{limit_pages},
      hosted_cap_(limit_pages),
      wake_waiters_(timers, [this] { serve_waiters(); }),
      frames_(2 * limit_pages + kSpareFrames, page_bytes) {}

bool Memory::try_charge(size_t pages) {
  if (!waiters_.empty() || pages > room()) return false;
  unbidden_ = 0;
  force_charge(pages);
  return true;
}

void Memory::charge(size_t pages, std::function<void()> charged) {
  if (try_charge(pages)) {
    charged();
    return;
  }
  awaited_ += pages;
  waiters_.push_back({pages, std::move(charged), timers_.now()});
  tell_watchers();
}

void Memory::charge_ahead(size_t pages, std::function<void()> charged) {
  if (try_charge(pages)) return charged();
  awaited_ += pages;
  waiters_.insert(waiters_.begin() + waiters_ahead_++, {pages, std::move(charged), timers_.now()});
  wake_waiters_.soon();
  tell_watchers();
}

void Memory::force_charge(size_t pages) {
  own_ += pages;
  make_guests_give_way(Guest::Rank::hosted);
  cool_frames();
  tell_watchers();
}

void Memory::charge_unbidden(size_t pages) {
  force_charge(pages);
  unbidden_ += pages;
}

void Memory::release(size_t pages) {
  PL_CHECK(pages <= own_);
  own_ -= pages;
  cool_frames();
  if (!waiters_.empty()) wake_waiters_.soon();
}

Frame Memory::take_frame() {
  Frame frame = take_prepaid_frame();
  charge_frame(frame);
  return frame;
}

Frame Memory::take_prepaid_frame() {
  const Arena::Cell cell = frames_.take();
  if (cell == frame_uses_.size()) frame_uses_.emplace_back();
  frame_uses_[cell] = {.copies = 1};
  return {*this, cell};
}

void Memory::charge_frame(const Frame& frame) {
  if (std::exchange(frame_uses_[frame.cell_].charged, true)) return;
  ++charged_frames_;
  force_charge(1);
}

Frame Memory::copy_to_frame(Bytes page) {
  PL_CHECK(page.size() == page_bytes_);
  Frame frame = take_frame();
  std::memcpy(frame.bytes().data(), page.data(), page_bytes_);
  return frame;
}

void Memory::cap_hosted(size_t pages) {
  hosted_cap_ = pages;
  make_guests_give_way(Guest::Rank::hosted);
}

void Memory::make_guests_give_way(Guest::Rank first) {
  for (Guest* guest : std::span(guests_).subspan(static_cast<size_t>(first))) {
    if (guest != nullptr) guest->give_way();
  }
}

void Memory::tell_watchers() {
  for (Watcher* watcher : watchers_) watcher->demand_grew();
}

// A node that is evicting frees frames in bursts, and needs as many again a moment later. Each trip
// through the kernel would cost as much as a fetch, so they stay in memory that nothing else uses.
void Memory::cool_frames() {
  const size_t uncharged = frames_.taken() - charged_frames_;
  const size_t spare = room() < limit_ / 8 ? unused() - std::min(unused(), uncharged) : 0;
  frames_.cool(std::min(reserve_, kWarmFrames) + std::min(spare, kMaxSpareWarmFrames));
}

void Memory::serve_waiters() {
  while (!waiters_.empty() && waiters_.front().pages <= room()) {
    unbidden_ = 0;
    serve_first_waiter();
  }
}

void Memory::admit_first_waiter() {
  if (waiters_.empty() || own_ > limit_) return;
  if (own_ + waiters_.front().pages > limit_) unbidden_ += waiters_.front().pages;
  serve_first_waiter();
}

void Memory::serve_first_waiter() {
  const Waiter waiter = std::move(waiters_.front());
  waiters_.pop_front();
  if (waiters_ahead_ > 0) --waiters_ahead_;
  awaited_ -= waiter.pages;
  force_charge(waiter.pages);
  waiter.charged();
}

}  // namespace pagelend
