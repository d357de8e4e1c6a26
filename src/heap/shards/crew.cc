#include "heap/shards/crew.h"

#include <bit>

namespace pagelend::pager {
namespace {

using End = PageEnded::End;

/// With a fetch's own 13 ms before the disk, a fault then stays well within its deadline.
constexpr Duration kLongestSilence = 3 * ShardDesk::kHeartbeat;

}  // namespace

Crew::Crew(Timers& timers, Quota& quota, AddressSpace& space, ProcessMemory& memory, Loader& loader,
           const ShardHost& host, std::function<void()> rung)
    : timers_(timers),
      space_(space),
      memory_(memory),
      loader_(loader),
      host_(host),
      rung_(std::move(rung)),
      offering_(timers, space, memory.stripes(), commons_->offers),
      creditor_(quota, commons_->credit),
      publish_(timers, [this] {
        for (; ordered_ != 0; ordered_ &= ordered_ - 1) {
          ShardDriver& driver = *drivers_[static_cast<size_t>(std::countr_zero(ordered_))];
          driver.shard().desk().orders.publish();
          driver.kick();
        }
      }) {
  commons_->lanes = memory_.lanes();
  commons_->patches = space_.slots().patches().published();
  loader_.crew = this;
}

// A shard that does not rest yet is in a process that has ended, so its last pages do not matter.
Crew::~Crew() {
  for (const auto& driver : active()) (void)driver->shard().desk().rest.ask();
  (void)commons_->offers.take_back(job::kEverywhere);
  loader_.crew = nullptr;
  space_.tables().remove(counted_bytes_);
}

bool Crew::has_laggard() {
  return std::ranges::any_of(active(), [this](const auto& driver) {
    return driver->shard().desk().stepped_at.load() + kLongestSilence < timers_.now();
  });
}

// The first miss in a chunk comes back only because nothing was offered there yet.
Crew::Tally Crew::take_tally() {
  Duration worked{};
  for (const auto& driver : drivers_) worked += driver->shard().desk().worked.load();
  tally_.worked = worked - std::exchange(worked_before_, worked);
  tally_.handed_back -= std::min(tally_.handed_back, std::exchange(offered_chunks_, 0));
  count_bytes();
  return std::exchange(tally_, {});
}

void Crew::count_bytes() {
  const size_t bytes = sizeof(ShardCommons) + commons_->offers.bytes();
  space_.tables().add(bytes - std::exchange(counted_bytes_, bytes));
}

bool Crew::rest() {
  if (stage_ == Stage::resting) return true;
  if (std::exchange(stage_, Stage::stopping) == Stage::running) memory_.take_lanes_back();
  bool all_rest = !is_hearing_;
  for (const auto& driver : active()) all_rest &= driver->shard().desk().rest.ask();
  hear();
  if (all_rest) stage_ = Stage::resting;
  return all_rest;
}

void Crew::resume(size_t shards) {
  PL_CHECK(stage_ == Stage::resting);
  deal(size_for(shards));
  if (size_ == 0 || !memory_.lend_lanes()) return;
  stage_ = Stage::running;
  taken_back_in_ = stage_;
  for (const auto& driver : active()) {
    driver->shard().desk().stepped_at = timers_.now();
    driver->shard().desk().rest.resume();
    driver->kick();
  }
}

void Crew::hire(size_t shards) {
  while (drivers_.size() < std::min(shards, commons_->lanes.size())) {
    std::unique_ptr<ShardDriver> driver = host_.hire(commons_, rung_);
    if (!driver) return;
    drivers_.push_back(std::move(driver));
  }
}

void Crew::deal(size_t shards) {
  if (shards == size_) return;
  take_work_back();
  size_ = shards;
  for (size_t shard = 0; shard < size_; ++shard) {
    Shard::Lanes lanes = 0;
    for (size_t lane = shard; lane < commons_->lanes.size(); lane += size_) lanes |= 1U << lane;
    drivers_[shard]->shard().assign(lanes);
  }
}

// A shard that is held up in a step keeps its claims. The loop takes each back when its fault comes
// again.
void Crew::take_work_back() {
  if (std::exchange(taken_back_in_, stage_) == stage_) return;
  for (const auto& driver : active()) {
    driver->shard().desk().orders.publish();
    if (is_resting()) driver->shard().drop_work();
  }
  creditor_.recall(is_resting());
  loader_.take_orders_back();
  memory_.wake_all();
  woke_all_at_ = timers_.now();
}

bool Crew::take_event() {
  bool has_event = is_running() && !memory_.are_lanes_lent();
  for (const auto& driver : active()) has_event |= driver->shard().desk().has_event.exchange(false);
  return has_event;
}

void Crew::hear() {
  if (std::exchange(is_hearing_, true)) return;
  for (const auto& driver : active()) hear(driver->shard().desk());
  is_hearing_ = false;
}

void Crew::hear(ShardDesk& desk) {
  desk.news.drain([this](const ShardNews& news) {
    if (const auto* ended = std::get_if<PageEnded>(&news)) {
      ended_.push_back(*ended);
      addresses_.push_back(ended->address);
    } else if (const auto* missed = std::get_if<PageMissed>(&news)) {
      faults_.missed.push_back(*missed);
    } else {
      Fault& fault = faults_.handed_back.emplace_back(std::get<FaultHandedBack>(news).fault);
      // That wait has ended, and its thread has faulted again if it had to.
      if (fault.seen < woke_all_at_) fault.seen = timers_.now();
      ++tally_.handed_back;
    }
  });
  if (ended_.empty()) return;
  space_.table().expect_addresses(addresses_);
  for (const uint64_t address : addresses_) {
    commons_->offers.expect(address);
    const PageRef page = space_.table().find_unfolded(address);
    if (page && page->source == Page::Source::scratch) space_.slots().expect(page->slot);
  }
  tell_sets();
  for (const PageEnded& ended : ended_)
    enter(ended, space_.table().find_unfolded(ended.address), desk);
  ended_.clear();
  addresses_.clear();
}

// They hear first, since a page that has come dirty is forgotten there.
void Crew::tell_sets() {
  PageSet* set = nullptr;
  const auto flush = [&](PageSet* next) {
    if (!fetches_.empty()) set->fetched_by_shards(fetches_);
    fetches_.clear();
    set = next;
  };
  for (const PageEnded& ended : ended_) {
    const PageRef page = ended.fetch ? space_.table().find_unfolded(ended.address) : PageRef{};
    if (!page || page->source == Page::Source::zeros || (ended.is_patched && page.chunk->file))
      continue;
    const Stored stored = space_.stored(page);
    if (&stored.set != set) flush(&stored.set);
    const PageIndex index =
        ended.is_patched ? space_.slots().patches().base_of(stored.index) : stored.index;
    if (index == ended.fetch->index) fetches_.push_back(*ended.fetch);
  }
  flush(nullptr);
}

void Crew::enter(const PageEnded& ended, PageRef page, ShardDesk& desk) {
  if (ended.end < End::clean && page) declined_.push_back(page.key());
  if (ended.end == End::declined) return;
  PL_CHECK(page && (page.chunk->image || !page->resident()));
  entry_of(page).heard();
  Patches& patches = space_.slots().patches();
  if (ended.is_watched) {
    desk.watches.drain([&](const PageWatch& watch) { patches.fetched(page->slot, &watch); }, 1);
  } else if (ended.is_patched) {
    patches.fetched(page->slot, nullptr);
  }
  Charge charge = ended.is_on_credit ? creditor_.charge().split_off(1) : Charge();
  Image* image = page.chunk->image.get();
  const PageIndex index = space_.stored(page).index;
  if (ended.end == End::incomplete) {
    space_.mark_incomplete(page);
  } else {
    PL_CHECK(ended.is_patched || (ended.fetch ? ended.fetch->index == index : image != nullptr));
    ++tally_.arrived;
    loader_.installed_by_shard(page, ended, std::move(charge));
  }
  if (image != nullptr) image->unpin(index, ended.fetch.has_value());
}

void Crew::fetch_declined() {
  for (const uint64_t key : std::exchange(declined_, {})) loader_.take_order_back(key);
}

// Each pass needs what the one before it has brought, and its own misses overlap.
void Crew::expect(std::span<const uintptr_t> addresses) const {
  if (!is_running()) return;
  for (const uintptr_t address : addresses) commons_->offers.expect(address);
  for (const uintptr_t address : addresses) {
    const Offers::Offer offer = commons_->offers.find(address).get();
    if (offer.state == Offers::State::offered)
      commons_->offers.source_of(offer).locators->expect(commons_->base_of(offer));
  }
}

bool Crew::take(PageRef page, bool is_awaited, bool is_written) {
  Offers::Entry entry = entry_of(page);
  if (!entry && offering_.offer_chunk_of(page)) {
    entry = entry_of(page);
    ++offered_chunks_;
  }
  // A shard has refused a fault already.
  if (!entry || !is_running() || is_awaited) return !entry.take_back();
  const Offers::Offer offer = entry.get();
  const size_t shard = offer.lane % size_;
  ShardDesk& desk = drivers_[shard]->shard().desk();
  if (desk.orders.room() == 0 || !(commons_->offers.is_at_hand(offer) || commons_->can_get(offer)))
    return !entry.take_back();
  if (entry.order(is_written) != Offers::State::offered) return true;
  PL_CHECK(desk.orders.push(page.origin()));
  ordered_ |= 1U << shard;
  publish_.soon();
  return true;
}

}  // namespace pagelend::pager
