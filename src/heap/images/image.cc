#include "heap/images/image.h"

#include <algorithm>
#include <ranges>

#include "os/time_slice.h"

namespace pagelend::pager {
namespace {

/// More processes than this fill an image by their faults alone, since each would map all of it.
constexpr size_t kMostFillers = 8;
constexpr PageIndex kPagesOfStretch = 128;
/// A process takes at most this many more pages from others than it has given, so that they cannot
/// push its own out.
constexpr int kMaxCredit = 1024;
/// Another job's file server may hang, so a claim then fetches the page itself.
constexpr Duration kMaxWait = 1s;

}  // namespace

Image::Claim::Claim(std::shared_ptr<Image> image, PageIndex index, Client& client, uint64_t key)
    : image_(std::move(image)), index_(index), client_(client), key_(key) {
  Use& use = image_->uses_[index_];
  ++use.claims;
  image_->set_spare(use, false);
}

// NOLINTNEXTLINE(bugprone-exception-escape): a claimed page has its use, so no table grows.
Image::Claim::~Claim() {
  Use& use = image_->uses_[index_];
  --use.claims;
  const auto queue = image_->queues_.find(index_);
  const bool is_queued = queue != image_->queues_.end();
  if (is_queued) {
    std::erase(queue.value().waiters, this);
    if (queue->second.fetcher == this) queue.value().fetcher = nullptr;
  }
  if (is_queued || (use.payers == 0 && image_->has(index_))) image_->look_at(index_);
}

Image::Claim::Step Image::Claim::ask() {
  if (image_->has(index_)) return Step::map;
  Queue& queue = image_->queues_[index_];
  if (queue.fetcher == nullptr && !image_->pages_->is_leaving(index_)) {
    queue.fetcher = this;
    queue.since = image_->loop_.timers().now();
    return Step::fetch;
  }
  queue.waiters.push_back(this);
  image_->end_long_waits_.no_later_than(image_->loop_.timers().now() + kMaxWait);
  return Step::wait;
}

void Image::Claim::hurry() const {
  const auto queue = image_->queues_.find(index_);
  if (queue == image_->queues_.end() || queue->second.fetcher == nullptr) return;
  queue->second.fetcher->client_.hurry(queue->second.fetcher->key_);
}

void Image::Claim::publish() {
  if (image_->pages_->publish(index_)) image_->count_arrival();
  if (const auto queue = image_->queues_.find(index_); queue != image_->queues_.end()) {
    queue.value().fetcher = nullptr;
    if (queue->second.waiters.empty())
      image_->queues_.erase(queue);
    else
      image_->look_at(index_);
  }
}

// A job's policy learns from the returns of its own victims, and evicts their neighbours with them.
// So each stretch of pages has a home, which holds them whoever has loaded them.
bool Image::needs_payer(PageIndex index, const Claim::Client& loader, bool is_demanded,
                        Charge& charge) {
  if (charge.pages() == 0 || use_of(index).payers > 0) return false;
  const auto own = std::ranges::find(mappers_, static_cast<const void*>(&loader), &Mapper::client);
  if (own == mappers_.end()) return true;
  Mapper& home = *mappers_[mix(index / kPagesOfStretch) % mappers_.size()];
  if (&home == *own || home.credit_ <= -kMaxCredit || !home.take_over(index, is_demanded, charge))
    return true;
  --home.credit_;
  (*own)->credit_ = std::min((*own)->credit_ + 1, kMaxCredit);
  return false;
}

Image::Image(EventLoop& loop, Workers& punchers, std::shared_ptr<const ImageFiles> files,
             std::string_view content, uid_t user)
    : loop_(loop),
      punchers_(punchers),
      files_(std::move(files)),
      record_(files_->keep(content, user)),
      settle_(loop.timers(), [this] { settle(); }),
      end_long_waits_(loop.timers(), [this] { end_long_waits(); }) {}

Image::Use Image::use_of(PageIndex index) const {
  const Use* use = uses_.find(index);
  return use != nullptr ? *use : Use{};
}

// An index that is barely used is barely read.
void Image::count_arrival() {
  if (++arrivals_ < std::max<size_t>(512, files_->bytes() / kPageBytes / 256) ||
      mappers_.size() > kMostFillers) {
    return;
  }
  for (Mapper* mapper : mappers_) mapper->grew();
}

void Image::remove_payer(PageIndex index) {
  --uses_[index].payers;
  if (has(index)) look_at(index);
}

Image::Eviction Image::evict(PageIndex index) {
  Use& use = uses_[index];
  set_spare(use, false);
  if (pages_->is_hole(index)) return Eviction::absent;
  if (pages_->is_leaving(index)) return Eviction::started;
  if (use.claims > 0 || !pages_->begin_punch(index, true)) return Eviction::claimed;
  victims_.push_back(index);
  settle_.soon();
  return Eviction::started;
}

void Image::look_at(PageIndex index) {
  changed_.push_back(index);
  settle_.soon();
}

void Image::set_spare(Use& use, bool spare) {
  if (use.spare != spare) spare ? ++spares_ : --spares_;
  use.spare = spare;
}

size_t Image::drop_spares(size_t pages) {
  const size_t left = spares_ - (pages = std::min(pages, spares_));
  for (; spares_ > left; hand_ = (hand_ + 1) % (files_->bytes() / kPageBytes)) {
    if (use_of(hand_).spare) evict(hand_);
  }
  return pages;
}

void Image::mapped(PageIndex index) {
  Use& use = uses_[index];
  set_spare(use, false);
  if (use.payers == 0) look_at(index);
}

void Image::unpin(PageIndex index, bool was_fetched) {
  pages_->unpin(index);
  mapped(index);
  if (was_fetched) count_arrival();
}

void Image::keep_while(PageIndex index, const std::weak_ptr<const void>& call) {
  if (call.expired()) return;
  ++uses_[index].claims;
  set_spare(uses_[index], false);
  kept_.emplace_back(index, call);
  release_kept_.no_later_than(loop_.timers().now() + kLongestRetryDelay);
}

void Image::release_kept() {
  for (const auto& [index, call] : std::exchange(kept_, {})) {
    keep_while(index, call);
    if (--uses_[index].claims == 0) look_at(index);
  }
}

void Image::settle() {
  const size_t spares_before = spares_;
  for (const PageIndex index : std::exchange(changed_, {})) {
    resume_waiters(index);
    const Use use = use_of(index);
    if (!has(index) || use.payers > 0 || use.claims > 0 || pages_->is_pinned(index)) continue;
    if (std::ranges::any_of(mappers_, [&](Mapper* each) { return each->hold(index); })) continue;
    const auto maps = [index](const Mapper* each) { return each->maps(index); };
    spares_grew_&& std::ranges::none_of(mappers_, maps) ? set_spare(uses_[index], true)
                                                        : void(evict(index));
  }
  if (spares_ > spares_before) spares_grew_();
  punch(with_holes(std::exchange(victims_, {})));
}

// A waiter may wait again, or end other claims, so the queue is looked up for each.
void Image::resume_waiters(PageIndex index) {
  auto queue = queues_.find(index);
  if (queue == queues_.end() || queue->second.fetcher != nullptr || pages_->is_leaving(index))
    return;
  for (size_t left = queue->second.waiters.size(); left > 0; --left) {
    Claim* waiter = queue->second.waiters.front();
    queue.value().waiters.erase(queue.value().waiters.begin());
    waiter->client_.resume(waiter->key_);
    queue = queues_.find(index);
    if (queue == queues_.end()) return;
    if (queue->second.waiters.empty()) break;
  }
  if (queue->second.fetcher == nullptr && queue->second.waiters.empty()) queues_.erase(queue);
}

// Each call interrupts the cores of all mappers, and a hole costs it nothing. So the holes between
// two victims are punched with them, and nobody fills one meanwhile.
std::vector<PageIndex> Image::with_holes(std::vector<PageIndex> victims) {
  std::ranges::sort(victims);
  std::vector<PageIndex> pages;
  const auto is_idle_hole = [this](PageIndex index) {
    return pages_->is_idle_hole(index) && use_of(index).claims == 0;
  };
  for (const PageIndex victim : victims) {
    const bool is_near = !pages.empty() && ImageFiles::can_punch_at_once(pages.back(), victim);
    const auto between = std::views::iota(is_near ? pages.back() + 1 : victim, victim);
    if (std::ranges::all_of(between, is_idle_hole)) {
      for (const PageIndex hole : between) {
        if (pages_->begin_punch(hole, false)) pages.push_back(hole);
      }
    }
    pages.push_back(victim);
  }
  return pages;
}

void Image::punch(const std::vector<PageIndex>& pages) {
  const auto file_of = [this](PageIndex index) {
    return files_->place_of(uint64_t{index} * kPageBytes).writable;
  };
  for (auto first = pages.begin(), end = first; first != pages.end(); first = end) {
    end = std::find_if(first, pages.end(),
                       [&](PageIndex each) { return file_of(each) != file_of(*first); });
    std::vector<PageIndex> part(first, end);
    std::function<void()> done = lifetime_.guard([this, part, kept = files_] { punched(part); });
    punchers_.run([&loop = loop_, &files = *files_, part, done = std::move(done)]() mutable {
      // Faults wait for the room that it makes.
      if (thread_local bool has_asked = false; !std::exchange(has_asked, true))
        ask_for_precedence();
      files.punch(part);
      loop.post(std::exchange(done, {}));
    });
  }
}

void Image::punched(const std::vector<PageIndex>& pages) {
  for (const PageIndex index : pages) {
    if (pages_->end_punch(index)) {
      for (Mapper* mapper : mappers_) mapper->gone(index);
    }
    if (queues_.contains(index)) look_at(index);
  }
}

// Two fetches of a page write the same bytes.
void Image::end_long_waits() {
  const Time now = loop_.timers().now();
  for (auto queue = queues_.begin(); queue != queues_.end(); ++queue) {
    if (queue->second.waiters.empty()) continue;
    end_long_waits_.no_later_than(now + kMaxWait);
    if (now - queue->second.since < kMaxWait) continue;
    queue.value().fetcher = nullptr;
    look_at(queue->first);
  }
}

}  // namespace pagelend::pager
