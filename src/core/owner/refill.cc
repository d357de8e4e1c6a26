#include "core/owner/refill.h"

#include "core/owner/bulk_loader.h"

namespace pagelend {
namespace {

/// Each fault on the disk may be followed by one that wants a buffer. More than these are charged
/// before a disk has finished so many reads.
constexpr size_t kMaxSpareBuffers = 8;
constexpr Duration kBetweenTurns = 250us;
/// Moving a page costs the job's threads about 30 µs, so this takes an eighth of their time.
constexpr Duration kTimeForPageFromMemory = 250us;
constexpr Duration kHurryAfterMiss = 50ms;
constexpr Duration kFirstRest = 25ms;
constexpr Duration kLongestRest = 3200ms;

}  // namespace

// A device's loads in the background take under a sixteenth of the node. Those that faults wait for
// may take a quarter of a small one, since each of up to 32 threads needs a buffer.
Refill::Refill(Timers& timers, Memory& memory, OwnerCounters& counters, ResidentSet& resident)
    : timers_(timers),
      memory_(memory),
      counters_(counters),
      resident_(resident),
      buffer_pages_(memory.tuning().refill_read),
      most_background_loads_(memory.tuning().refill_reads),
      most_pages_(std::max<size_t>(memory.limit() / 4, buffer_pages_)),
      turns_(timers, [this] { give_turns(); }) {}

void Refill::wake(BulkLoader& loader) {
  if (std::ranges::find(waiting_, &loader) != waiting_.end()) return;
  waiting_.push_back(&loader);
  turns_.soon();
}

bool Refill::has_buffer(uint64_t device) const {
  return spare_pages_ >= buffer_pages_ &&
         (charged_pages_ - spare_pages_ + buffer_pages_ <= most_pages_ || !loads_.contains(device));
}

bool Refill::has_turn(const BulkLoader* loader) const {
  const auto loads = loads_.find(loader->device());
  return has_buffer(loader->device()) &&
         (loads == loads_.end() || loads->second.in_background < most_background_loads_);
}

void Refill::begin_load(uint64_t device, bool background) {
  spare_pages_ -= buffer_pages_;
  Loads& loads = loads_[device];
  ++loads.all;
  loads.in_background += background ? 1 : 0;
}

void Refill::forget_load(uint64_t device, bool background) {
  Loads& loads = loads_.at(device);
  loads.in_background -= background ? 1 : 0;
  if (--loads.all == 0) loads_.erase(device);
}

void Refill::release(size_t pages) {
  charged_pages_ -= pages;
  memory_.release(pages);
  resident_.add_fixed(-static_cast<ptrdiff_t>(pages));
}

void Refill::end_load(uint64_t device, bool background) {
  forget_load(device, background);
  turns_.soon();
}

void Refill::cancel_load(uint64_t device, bool background) {
  spare_pages_ += buffer_pages_;
  forget_load(device, background);
}

void Refill::loaded_from_memory() {
  if (timers_.now() < hurried_until_) return;
  paced_until_ = std::max(paced_until_, timers_.now()) + kTimeForPageFromMemory;
}

void Refill::missed() {
  paced_until_ = timers_.now();
  hurried_until_ = timers_.now() + kHurryAfterMiss;
}

size_t Refill::faults_on_disk(std::optional<uint64_t> device) const {
  size_t faults = 0;
  for (const BulkLoader* loader : waiting_) {
    if (!device || loader->device() == device) faults += loader->faults_on_disk();
  }
  return faults;
}

void Refill::give_turns() {
  review_placement();
  std::erase_if(waiting_, [](BulkLoader* loader) { return !loader->has_work(); });
  const auto next = std::ranges::find_if(waiting_, std::bind_front(&Refill::has_turn, this));
  if (next != waiting_.end() && timers_.now() >= paced_until_) {
    std::rotate(next, next + 1, waiting_.end());
    if (waiting_.back()->take_turn()) turns_.next_turn();
  }
  const bool all_rest = std::ranges::all_of(waiting_, &BulkLoader::rests);
  keep_buffers(all_rest ? 0 : std::clamp<size_t>(faults_on_disk(), 1, kMaxSpareBuffers));
  if (waiting_.empty()) return;
  turns_.no_later_than(all_rest ? rest_until_ : timers_.now() + kBetweenTurns);
}

// Placement's word is a guess. While pages find no lender after all, reading more is wasted.
void Refill::review_placement() {
  if (!not_placed_ || counters_.not_placed - *not_placed_ <= buffer_pages_ / 4) return;
  rest_ = recently_rested() ? std::clamp(2 * rest_, kFirstRest, kLongestRest) : kFirstRest;
  rest_until_ = timers_.now() + rest_;
  not_placed_.reset();
}

bool Refill::recently_rested() const {
  return rest_ > 0ms && timers_.now() < rest_until_ + 2 * rest_;
}

// One buffer is awaited at a time, so a fault waits for memory behind one at most.
void Refill::keep_buffers(size_t wanted) {
  if (wanted == 0) return release(std::exchange(spare_pages_, 0));
  if (awaited_pages_ > 0 || spare_pages_ >= wanted * buffer_pages_) return;
  const auto lacks_first = [this](const BulkLoader* loader) {
    return spare_pages_ < buffer_pages_ && !loads_.contains(loader->device());
  };
  if (charged_pages_ + buffer_pages_ > most_pages_ && std::ranges::none_of(waiting_, lacks_first))
    return;
  Memory& memory = memory_;
  const auto charged = [this] {
    awaited_pages_ -= kRunPages;
    charged_pages_ += kRunPages;
    spare_pages_ += kRunPages;
    resident_.add_fixed(kRunPages);
    turns_.soon();
  };
  awaited_pages_ = buffer_pages_ - spare_pages_ % buffer_pages_;
  for (size_t runs = awaited_pages_ / kRunPages; runs > 0; --runs) {
    const auto done = lifetime_.guard(charged, [&memory] { memory.release(kRunPages); });
    // Faults are charged ahead of others, and enough threads would keep a buffer waiting for ever.
    faults_on_disk() > 0 ? memory.charge_ahead(kRunPages, done) : memory.charge(kRunPages, done);
  }
}

}  // namespace pagelend
