#include "heap/paging/evictor.h"

#include <algorithm>

#include "heap/images/image.h"

namespace pagelend::pager {
namespace {

using Task = job::Order::Task;

constexpr size_t kSecondBuffersPart = 512;
constexpr size_t kMaxSearchedChunks = 1024;
/// Fewer than this are no sign that the rest cannot leave.
constexpr size_t kFewRefusals = 120;
/// The few pages that can still leave, such as a stack's, must not hide that the rest cannot.
constexpr size_t kRefusalsForEachEviction = 8;

bool all_zero(const std::byte* bytes, size_t size) {
  return bytes[0] == std::byte{0} && std::memcmp(bytes, bytes + 1, size - 1) == 0;
}

}  // namespace

Evictor::Evictor(Quota& quota, JobStatus& status, AddressSpace& space,
                 std::function<void()> has_work)
    : quota_(quota), status_(status), space_(space), slots_(space.slots()) {
  space_.residency().on_victim = [this, has_work = std::move(has_work)](PageRef page) {
    if (page.chunk->image) return evict_from_image(page);
    victims_.push_back(page.key());
    has_work();
  };
  space_.residency().needs_push = std::bind_front(&Evictor::needs_push, this);
}

// It needs no agent. The page stays charged until the image has punched it.
void Evictor::evict_from_image(PageRef page) {
  Image& image = *page.chunk->image;
  const bool is_first = image.has(page.file_page());
  const Image::Eviction eviction = image.evict(page.file_page());
  if (eviction == Image::Eviction::claimed) return space_.residency().keep(page);
  if (eviction == Image::Eviction::absent) return void(space_.residency().leave(page));
  if (!is_first) return;
  const auto [set, index] = space_.stored(page);
  Memory& memory = quota_.memory();
  Frame frame = set.wants_bytes(index) && memory.can_spare_frame() ? memory.take_frame() : Frame();
  if (frame && !image.files()->read(page.file_page(), frame.bytes())) frame = {};
  set.evicted(index, std::move(frame), quota_.tenant().age(page->use));
}

bool Evictor::needs_push(PageRef page) {
  if (page->state != Page::State::clean && !slots_.patches().pay()) return true;
  const auto [set, index] = space_.stored(page);
  return page.range().bytes() == kPageBytes && set.wants_bytes(index);
}

bool Evictor::would_compress(PageRef page, bool is_clean) {
  return slots_.compression.would_try() && !page.chunk->file &&
         page.range().bytes() == kPageBytes && slots_.patches().may_compress(is_clean) &&
         !(is_clean && slots_.patches().base_of(page->slot) == PublishedPatches::kZeros);
}

std::optional<Slots::Slot> Evictor::compress(PageRef page, bool is_clean, const std::byte* bytes,
                                             const Sketcher::Result* sketched) {
  if (bytes == nullptr || !would_compress(page, is_clean)) return std::nullopt;
  const auto slot = slots_.patches().compress({bytes, kPageBytes}, sketched);
  slots_.compression.tried(slot.has_value());
  return slot;
}

Task Evictor::task_for(PageRef page) {
  if (page->state != Page::State::clean) return Task::take_dirty;
  return needs_push(page) || would_compress(page, true) ? Task::copy_and_drop : Task::drop;
}

void Evictor::post() {
  // Only an idle agent is asked whether it is fruitless, which ends a search among pinned pages.
  if (to_replace_ > 0 && !is_busy()) trim(std::exchange(to_replace_, 0));
  std::vector<Orders::Entry> batch;
  // A small node can spare only a few pages for its second buffer.
  const Tuning& tuning = quota_.tuning();
  const size_t most = orders_->next_part() == 0 ? SIZE_MAX : tuning.part(kSecondBuffersPart, 2);
  const size_t room =
      std::min(std::min(tuning.agent_buffer, most) * kPageBytes, job::Control::kBatchBytes);
  size_t copied_bytes = 0;
  for (; !victims_.empty() && batch.size() < job::Control::kMaxOrders &&
         copied_bytes + kPageBytes <= room;
       victims_.pop_front()) {
    const PageRef page = space_.table().at_key(victims_.front());
    // It may have gone into an image since it was chosen, and be that image's victim by now.
    if (!page || !page->leaving || page->use.ordered || page.chunk->image) continue;
    if (page->pinned) {
      refused(page);
      continue;
    }
    page->use.ordered = true;
    const bool of_file = page.chunk->file != nullptr;
    if (!of_file && orders_->distrusts_clean_pages()) space_.make_dirty(page);
    const Task task = task_for(page);
    if (task != Task::drop) copied_bytes += page.range().bytes();
    batch.push_back({.range = page.range(), .task = task, .of_file = of_file, .key = page.key()});
    if (page->source == Page::Source::scratch) batch.back().slot = uint32_t{page->slot};
  }
  if (batch.empty()) return;

  std::ranges::sort(batch, {}, [](const Orders::Entry& order) { return order.range.start; });
  uint64_t offset = orders_->next_part() * job::Control::kBatchBytes;
  for (Orders::Entry& order : batch) {
    if (order.task != Task::drop)
      order.offset = std::exchange(offset, offset + order.range.bytes());
  }
  offer_key(std::ranges::count(batch, Task::take_dirty, &Orders::Entry::task) > 0);
  orders_->post(job::Kind::evict, std::move(batch), settling());
}

void Evictor::offer_key(bool is_wanted) {
  using Way = job::Sketching::Way;
  job::Sketching& sketching = orders_->sketching();
  const Bytes key = is_wanted ? slots_.patches().key() : Bytes();
  if (!key.empty()) std::memcpy(sketching.key.data(), key.data(), key.size());
  sketching.way = Sketcher::goes_by_blocks() ? Way::by_blocks : Way::by_half_blocks;
  if (key.empty()) sketching.way = Way::none;
}

Orders::Settle Evictor::settling() {
  return [this, buffer = orders_->buffer()](const Orders::Entry& order, Orders::State state) {
    settle(order, state, buffer);
  };
}

// That daemon may have settled some orders, and one in part. The buffer is as it was, so their
// pages are made resident again and all are settled anew. The job could have written the orders,
// so all are checked before any page is touched.
void Evictor::resume() {
  std::vector<Orders::Entry> batch = orders_->unsettled();
  std::set<uint64_t> keys;
  for (Orders::Entry& order : batch) {
    if (order.range.empty()) continue;
    const PageRef page = space_.table().find(order.range.start);
    if (!page || page.range() != order.range || !keys.insert(page.key()).second ||
        page.chunk->image || order.of_file != bool(page.chunk->file) ||
        (order.task == Task::take_dirty && order.of_file) ||
        order.offset > job::Control::kBufferBytes - order.range.bytes()) {
      throw std::runtime_error("its agent's orders do not match its pages");
    }
    order.key = page.key();
  }
  for (Orders::Entry& order : batch) {
    if (order.range.empty()) continue;
    const PageRef page = space_.table().at_key(order.key);
    const bool dirty = order.task == Task::take_dirty;
    // Only a page that has been put back is dirty under an order for a clean one.
    if (!dirty && page->source == Page::Source::zeros) {
      order = {};
      continue;
    }
    if (!page->resident()) space_.residency().adopt(page, Page::State::clean);
    if (dirty) space_.make_dirty(page);
    space_.residency().choose(page);
    page->use.ordered = true;
  }
  orders_->resume(std::move(batch), settling());
}

// The policy learns nothing from a victim that stays, and may choose the same pinned pages for
// ever. A sweep of the addresses finds those that can leave.
void Evictor::refused(PageRef page) {
  space_.residency().keep(page);
  count_refusal();
}

void Evictor::count_refusal() {
  if (++refusals_ > kFewRefusals) ++to_replace_;
}

void Evictor::keep_all() {
  to_replace_ = 0;
  for (const uint64_t key : std::exchange(victims_, {})) {
    const PageRef page = space_.table().at_key(key);
    if (page && !page->use.ordered) space_.residency().keep(page);
  }
}

void Evictor::trim(size_t pages) {
  Residency& residency = space_.residency();
  const size_t goal = std::min(residency.leaving() + pages, residency.size());
  for (size_t left = kMaxSearchedChunks; left > 0 && residency.leaving() < goal; --left) {
    Chunk* chunk = space_.table().following(hand_);
    if (chunk->is_folded()) {
      hand_ = chunk->range.end;
      continue;
    }
    PageRef page = chunk->range.contains(hand_) ? space_.table().find(hand_) : PageRef{chunk};
    for (; page && residency.leaving() < goal; page = page.next()) {
      if (page->resident()) residency.choose(page);
      hand_ = page.range().end;
    }
  }
}

void Evictor::page_out(Range range) {
  asked_ = true;
  for (Chunk* chunk : space_.table().overlapping(range)) {
    for (PageRef page{chunk}; page; page = page.next()) {
      if (page->resident() && page.range().overlaps(range)) space_.residency().choose(page);
    }
  }
}

bool Evictor::is_fruitless() {
  if (refusals_ <= 2 * space_.residency().size() + kFewRefusals) return false;
  refusals_ = evicted_since_fruitless_ = 0;
  ++fruitless_rounds_;
  return true;
}

// Each step needs what the one before it has brought into the processor's cache.
void Evictor::expect_later_orders(const std::byte* buffer) {
  constexpr size_t kStep = 2;
  const auto followed = [this](size_t steps) {
    const Orders::Entry* order = orders_->later(steps * kStep);
    return order != nullptr && order->slot && order->task == Task::take_dirty ? order : nullptr;
  };
  if (const Orders::Entry* order = followed(3)) slots_.expect(*order->slot);
  if (const Orders::Entry* order = followed(2)) slots_.patches().expect_watch(*order->slot);
  if (const Orders::Entry* order = followed(1)) {
    __builtin_prefetch(buffer + order->offset);
    bring_into_cache(std::as_bytes(std::span(sketch_of(*order))));
    slots_.patches().expect_words(*order->slot, buffer + order->offset);
  }
}

void Evictor::settle(const Orders::Entry& order, Orders::State state, const std::byte* buffer) {
  expect_later_orders(buffer);
  const PageRef page = space_.table().at_key(order.key);
  page->use.ordered = false;
  if (state == Orders::State::damaged) {
    has_lost_pages_ = true;
    status_.fail(
        "a raw system call moved, protected or forked memory in the middle of its eviction, "
        "or a store reached a read-only page then");
  }
  if (state == Orders::State::put_back && !order.of_file) space_.make_dirty(page);
  const bool dirty = order.task == Task::take_dirty;
  if (state != Orders::State::evicted && (dirty || state != Orders::State::evicted_without_bytes)) {
    return state == Orders::State::cancelled ? space_.residency().keep(page) : refused(page);
  }
  const bool copied = order.task != Task::drop && state == Orders::State::evicted;
  if (dirty) {
    store_dirty(page, order, buffer + order.offset);
  } else {
    release_clean(page,
                  copied && order.range.bytes() == kPageBytes ? buffer + order.offset : nullptr);
  }
  if (!order.has_rest) return count_success();
  space_.mark_incomplete(page);
  count_refusal();
}

void Evictor::count_success() {
  slots_.patches().tick();
  slots_.compression.evicted(quota_.limit(), status_.counters().lines);
  if (!slots_.compression.pays()) slots_.patches().write_out_compressed();
  refusals_ -= std::min(refusals_, kRefusalsForEachEviction);
  if (++evicted_since_fruitless_ > space_.residency().size() / 8) fruitless_rounds_ = 0;
}

void Evictor::release_clean(PageRef page, const std::byte* bytes) {
  const Age age = space_.residency().leave(page);
  status_.count([](PagingCounters& counters) { ++counters.evicted_clean; });
  if (const auto compressed = compress(page, true, bytes, nullptr)) {
    const Slots::Slot old = page->slot;
    kept::in_order();
    page->slot = *compressed;
    kept::in_order();
    return slots_.release(old);
  }
  const auto [set, index] = space_.stored(page);
  set.evicted(index, bytes != nullptr && set.wants_bytes(index) ? frame_of(page, bytes) : Frame(),
              age);
}

void Evictor::store_dirty(PageRef page, const Orders::Entry& order, const std::byte* bytes) {
  const auto sketched = std::bit_cast<Sketcher::Result>(
      order.is_sketched ? sketch_of(order) : job::Sketching::Result{});
  const Age age = space_.residency().leave(page);
  const Page before = *page;
  const bool followed = before.source == Page::Source::scratch;
  if (!order.has_rest && all_zero(bytes, page.range().bytes())) {
    page->source = Page::Source::zeros;
    status_.count([](PagingCounters& counters) { ++counters.evicted_zero; });
  } else {
    const auto followed_slot = followed ? std::optional(before.slot) : std::nullopt;
    const Sketcher::Result* sketch = order.is_sketched ? &sketched : nullptr;
    std::optional<Slots::Slot> slot = compress(page, false, bytes, sketch);
    if (!slot && page.range().bytes() == kPageBytes)
      slot = slots_.patches().store(followed_slot, {bytes, kPageBytes}, age, sketch);
    page->slot = slot ? *slot : store_whole(page, bytes, age);
    page->source = Page::Source::scratch;
    status_.count([](PagingCounters& counters) { ++counters.evicted_dirty; });
  }
  if (followed) slots_.release(before.slot);
}

Scratch::Slot Evictor::store_whole(PageRef page, const std::byte* bytes, Age age) {
  const auto store = [&] {
    const Scratch::Slot slot = slots_.scratch().store(frame_of(page, bytes), age);
    if (slots_.reads != nullptr && page.range().bytes() == kPageBytes)
      slots_.reads->stored(page.origin(), slot, {bytes, kPageBytes});
    return slot;
  };
  if (page.chunk->forked_pages == 0 || page.range().bytes() != kPageBytes) return store();
  --page.chunk->forked_pages;
  return slots_.twins().find_or({bytes, kPageBytes}, store);
}

Frame Evictor::frame_of(PageRef page, const std::byte* bytes) {
  Frame frame = quota_.memory().take_frame();
  const Range range = page.range();
  if (range.bytes() < kPageBytes) std::ranges::fill(frame.bytes(), std::byte{0});
  std::memcpy(&frame.bytes()[range.start - page.origin()], bytes, range.bytes());
  return frame;
}

}  // namespace pagelend::pager
