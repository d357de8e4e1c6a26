#include "heap/images/image.h"

#include <algorithm>
#include <ranges>

namespace pagelend::pager {
namespace {

/// A page is used by three or four processes before it goes again. With many more than that,
/// mapping it into all costs more than their faults.
constexpr size_t kMaxEagerMappers = 8;
constexpr PageIndex kPagesOfStretch = 128;
/// A process takes at most this many more pages from others than it has given, so that they cannot
/// push its own out.
constexpr int kMaxCredit = 1024;
/// Another job's file server may hang, so a claim then fetches the page itself.
constexpr Duration kMaxWait = 1s;

}  // namespace

Image::Claim::Claim(std::shared_ptr<Image> image, PageIndex index, Client& client, uint64_t key)
    : image_(std::move(image)), index_(index), client_(client), key_(key) {
  PageState& state = image_->pages_[index_];
  ++state.claims;
  image_->set_spare(state, false);
}

Image::Claim::~Claim() {
  PageState& state = image_->pages_[index_];
  --state.claims;
  const auto queue = image_->queues_.find(index_);
  const bool is_queued = queue != image_->queues_.end();
  if (is_queued) {
    std::erase(queue.value().waiters, this);
    if (queue->second.fetcher == this) queue.value().fetcher = nullptr;
  }
  if (is_queued || (state.resident && state.payers == 0)) image_->look_at(index_);
}

Image::Claim::Step Image::Claim::ask() {
  if (image_->has(index_)) return Step::map;
  Queue& queue = image_->queues_[index_];
  if (queue.fetcher == nullptr && !image_->state_of(index_).leaving) {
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
  PageState& state = image_->pages_[index_];
  if (state.resident) return;
  state.resident = true;
  ++image_->arrivals_;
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
bool Image::Claim::pass_on(bool is_demanded) {
  const std::vector<Mapper*>& all = image_->mappers_;
  const auto loader = std::ranges::find(all, static_cast<const void*>(&client_), &Mapper::client);
  if (loader == all.end()) return false;
  Mapper& home = *all[mix(index_ / kPagesOfStretch) % all.size()];
  if (&home == *loader || home.credit_ <= -kMaxCredit || !home.hold(index_, is_demanded))
    return false;
  --home.credit_;
  (*loader)->credit_ = std::min((*loader)->credit_ + 1, kMaxCredit);
  return true;
}

Image::Image(EventLoop& loop, Workers& punchers, std::shared_ptr<const ImageFiles> files,
             std::string_view content, uid_t user)
    : loop_(loop),
      punchers_(punchers),
      files_(std::move(files)),
      record_(files_->keep(content, user)),
      settle_(loop.timers(), [this] { settle(); }),
      end_long_waits_(loop.timers(), [this] { end_long_waits(); }) {}

Image::PageState Image::state_of(PageIndex index) const {
  const PageState* state = pages_.find(index);
  return state != nullptr ? *state : PageState{};
}

bool Image::has(PageIndex index) const {
  const PageState state = state_of(index);
  return state.resident && !state.leaving;
}

std::vector<ProcessMemory::AlsoMapped> Image::expect(PageIndex index) {
  std::vector<ProcessMemory::AlsoMapped> also;
  if (mappers_.size() > kMaxEagerMappers) return also;
  also.reserve(mappers_.size());
  for (Mapper* mapper : mappers_) mapper->expect(index, also);
  return also;
}

void Image::remove_payer(PageIndex index) {
  --pages_[index].payers;
  if (has(index)) look_at(index);
}

Image::Eviction Image::evict(PageIndex index) {
  PageState& state = pages_[index];
  if (!state.resident) return Eviction::absent;
  if (state.leaving) return Eviction::started;
  if (state.claims > 0) return Eviction::claimed;
  state.leaving = true;
  set_spare(state, false);
  victims_.push_back(index);
  settle_.soon();
  return Eviction::started;
}

void Image::look_at(PageIndex index) {
  changed_.push_back(index);
  settle_.soon();
}

void Image::set_spare(PageState& state, bool spare) {
  if (state.spare != spare) spare ? ++spares_ : --spares_;
  state.spare = spare;
}

size_t Image::drop_spares(size_t pages) {
  const size_t left = spares_ - (pages = std::min(pages, spares_));
  for (; spares_ > left; hand_ = (hand_ + 1) % (files_->bytes() / kPageBytes)) {
    if (state_of(hand_).spare) evict(hand_);
  }
  return pages;
}

void Image::mapped(PageIndex index) {
  PageState& state = pages_[index];
  set_spare(state, false);
  if (state.payers == 0) look_at(index);
}

void Image::keep_while(PageIndex index, const std::weak_ptr<const void>& call) {
  if (call.expired()) return;
  ++pages_[index].claims;
  set_spare(pages_[index], false);
  kept_.emplace_back(index, call);
  release_kept_.no_later_than(loop_.timers().now() + kLongestRetryDelay);
}

void Image::release_kept() {
  for (const auto& [index, call] : std::exchange(kept_, {})) {
    keep_while(index, call);
    if (--pages_[index].claims == 0) look_at(index);
  }
}

void Image::settle() {
  const size_t spares_before = spares_;
  for (const PageIndex index : std::exchange(changed_, {})) {
    resume_waiters(index);
    const PageState state = state_of(index);
    if (!has(index) || state.payers > 0 || state.claims > 0) continue;
    if (std::ranges::any_of(mappers_, [&](Mapper* each) { return each->hold(index, false); }))
      continue;
    const auto maps = [index](const Mapper* each) { return each->maps(index); };
    spares_grew_&& std::ranges::none_of(mappers_, maps) ? set_spare(pages_[index], true)
                                                        : void(evict(index));
  }
  if (spares_ > spares_before) spares_grew_();
  punch(with_holes(std::exchange(victims_, {})));
}

// A waiter may wait again, or end other claims, so the queue is looked up for each.
void Image::resume_waiters(PageIndex index) {
  auto queue = queues_.find(index);
  if (queue == queues_.end() || queue->second.fetcher != nullptr || state_of(index).leaving) return;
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
    const PageState state = state_of(index);
    return !state.resident && !state.leaving && state.claims == 0;
  };
  for (const PageIndex victim : victims) {
    const bool is_near = !pages.empty() && ImageFiles::can_punch_at_once(pages.back(), victim);
    const auto between = std::views::iota(is_near ? pages.back() + 1 : victim, victim);
    if (std::ranges::all_of(between, is_idle_hole)) {
      for (const PageIndex hole : between) pages_[pages.emplace_back(hole)].leaving = true;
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
      files.punch(part);
      loop.post(std::exchange(done, {}));
    });
  }
}

void Image::punched(const std::vector<PageIndex>& pages) {
  for (const PageIndex index : pages) {
    PageState& state = pages_[index];
    const bool was_resident = state.resident;
    state.resident = state.leaving = false;
    if (was_resident) {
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
