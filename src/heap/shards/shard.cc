#include "heap/shards/shard.h"

#include <bit>
#include <cstring>

#include "core/base/check.h"
#include "heap/images/image.h"

namespace pagelend::pager {
namespace {

using State = Offers::State;
using End = PageEnded::End;

constexpr size_t kFaultsAtOnce = 32;
/// A fault behind this many orders waits for about a round trip more.
constexpr size_t kOrdersAtOnce = 64;
constexpr size_t kTicketsForFaults = 64;
/// With more claims than this, their times scatter too much for a thread to be woken early.
constexpr size_t kMostEarlyWakes = 4;
/// A miss, the end of its claim, and the fault again if that has failed.
constexpr size_t kNewsOfFault = 3;
/// A shard that takes longer for a page of an image may have lost its core. The loop does not wait
/// for it, and fetches the page again.
constexpr Duration kLongestWatch = 3ms;
/// For credit, room in a ring or on the link, and a lane that the agent is moving pages out of.
constexpr Duration kLookInterval = 25us;

}  // namespace

Shard::Shard(std::shared_ptr<ShardCommons> commons, std::unique_ptr<ShardLink> link,
             std::function<Time()> clock)
    : commons_(std::move(commons)), link_(std::move(link)), clock_(std::move(clock)) {
  static_assert(ShardLink::kTickets <= 256);
  for (size_t ticket = claims_.size(); ticket-- > 0;) free_.push_back(static_cast<uint8_t>(ticket));
  PL_CHECK(desk_.rest.ask());
}

// The process has gone, but others may map its images.
Shard::~Shard() {
  drop_work();
  desk_.news.drain([this](const ShardNews& news) {
    const auto* ended = std::get_if<PageEnded>(&news);
    if (ended == nullptr || ended->end == End::declined) return;
    const Offers::Offer offer = commons_->offers.find(ended->address).get();
    if (const auto image = commons_->offers.source_of(offer).image.lock())
      image->unpin(offer.index, false);
  });
}

// Requests leave first, since their round trips can pass while other pages are installed.
Shard::Stepped Shard::step(Lanes readable, bool is_polled) {
  if (!desk_.rest.begin()) return {};
  now_ = clock_();
  desk_.stepped_at.store(now_, std::memory_order_relaxed);
  is_polled_ = is_polled;
  has_worked_ = must_ring_ = false;
  feed_hungry();
  for (Lanes left = (std::exchange(unread_, 0) | readable) & lanes_; left != 0; left &= left - 1)
    read(static_cast<size_t>(std::countr_zero(left)));
  take_orders();
  if (std::exchange(must_flush_, false)) link_->flush();
  for (const uint8_t ticket : alone_) finish(ticket, {}, std::nullopt);
  alone_.clear();
  watch_images();
  if (std::exchange(must_flush_, false)) link_->flush();
  desk_.news.publish();
  link_->receive(answered_);
  const Time next_wake = wake_early();
  desk_.watches.publish();
  desk_.news.publish();
  if (has_worked_) desk_.worked.store(desk_.worked.load() + (clock_() - now_));

  Stepped stepped{.must_ring = must_ring_,
                  .is_busy = has_worked_ || claims() > 0,
                  .lanes = lanes_ & ~unread_,
                  .link = link_->wait()};
  const bool is_held_up =
      unread_ != 0 || !hungry_.empty() || !watched_.empty() || !desk_.orders.empty();
  stepped.link.until = std::min(
      {stepped.link.until, next_wake, now_ + (is_held_up ? kLookInterval : ShardDesk::kHeartbeat)});
  return desk_.rest.end() ? Stepped{.must_ring = true} : stepped;
}

void Shard::drop_work() {
  for (Ticket ticket = 0; ticket < claims_.size(); ++ticket) {
    if (!claims_.at(ticket).entry) continue;
    link_->forget(ticket);
    release(ticket, false);
  }
  hungry_.clear();
  watched_.clear();
  desk_.orders.drain([](uintptr_t /*order*/) {});
}

bool Shard::has_room_for(size_t faults) const {
  return desk_.news.room() >= kNewsOfFault * (claims() + hungry_.size() + faults);
}

void Shard::tell(const ShardNews& news, bool is_urgent) {
  PL_CHECK(desk_.news.push(news));
  has_worked_ = true;
  must_ring_ |= is_urgent;
}

// An order or the loop may bring a fault's page meanwhile. Its place then stays, without a fault.
void Shard::feed_hungry() {
  while (!hungry_.empty() && commons_->credit.is_served(hungry_.front().place)) {
    const Hungry hungry = hungry_.front();
    hungry_.pop_front();
    place_ = hungry.place;
    if (hungry.fault.address != 0) serve(hungry.fault, hungry.lane);
    if (std::exchange(place_, {})) commons_->credit.add(1);
  }
  for (size_t at = hungry_.size(); at-- > 0;) {
    Hungry& hungry = hungry_[at];
    if (hungry.fault.address == 0 || !has_room_for(1)) continue;
    const Offers::Offer offer = commons_->offers.find(hungry.fault.address).get();
    if (offer.state != State::offered || offer.is_ordered != 0)
      serve(std::exchange(hungry.fault, {}), hungry.lane);
  }
}

// It leaves `place_` set if that is still to be served.
bool Shard::take_credit() {
  if (!place_) place_ = commons_->credit.queue();
  if (!commons_->credit.is_served(*place_)) return false;
  place_.reset();
  return true;
}

void Shard::read(size_t lane) {
  std::array<Fault, kFaultsAtOnce> room;
  const bool has_room = has_room_for(room.size());
  must_ring_ |= !has_room;
  const Lane::Read got =
      has_room ? commons_->lanes[lane]->read(room) : Lane::Read{Lane::Found::busy};
  if (got.found == Lane::Found::busy) unread_ |= Lanes{1} << lane;
  if (got.found == Lane::Found::event) {
    desk_.has_event = true;
    desk_.rest.stop();
  }
  for (Fault& fault : got.faults) {
    fault.seen = now_;
    serve(fault, lane);
  }
}

void Shard::serve(const Fault& fault, size_t lane) {
  if (fault.protection || !try_to_serve(fault, lane)) tell(FaultHandedBack{fault}, true);
}

// Only this shard claims in its lanes, and it installs right after a commit.
bool Shard::try_to_serve(const Fault& fault, size_t lane) {
  const Offers::Entry entry = commons_->offers.find(fault.address);
  const Offers::Offer offer = entry.get();
  if (offer.state == State::none || offer.lane != lane) return false;
  if (offer.state == State::committed) commons_->lanes[offer.lane]->wake(entry.page());
  if (offer.state != State::offered && is_too_soon(fault, offer)) return true;
  if (offer.state == State::claimed) {
    Claim& claim = claims_.at(offer.ticket);
    if (claim.waiters == 0) claim.fault = fault;
    if (claim.waiters < UINT16_MAX) ++claim.waiters;
    claim.is_written |= fault.write;
    claim.is_woken = false;
  } else if (offer.state == State::offered) {
    if (offer.is_ordered == 0 && commons_->is_loops(fault.thread)) return false;
    const Start started = start(entry, offer, &fault);
    if (started == Start::changed) return try_to_serve(fault, lane);
    if (started == Start::needs_credit) {
      must_ring_ = true;
      hungry_.push_back({fault, lane, std::exchange(place_, {}).value_or(0)});
    }
    if (started != Start::asked) return started == Start::needs_credit;
  }
  const bool was_under_way = offer.state != State::offered || offer.is_ordered != 0;
  tell(PageMissed{fault, was_under_way, !was_under_way && claims_.at(last_ticket_).is_written},
       commons_->rings_for_misses);
  return true;
}

bool Shard::is_too_soon(const Fault& fault, Offers::Offer offer) {
  auto* woken = std::ranges::find(woken_, fault);
  if (woken == woken_.end() ||
      (offer.state == State::claimed && !claims_.at(offer.ticket).is_woken))
    return false;
  *woken = {};
  early_.too_soon();
  if (offer.state == State::claimed) claims_.at(offer.ticket).is_woken = false;
  return true;
}

// Gives when the next is due.
Time Shard::wake_early() {
  Time next = kNever;
  std::erase_if(to_wake_, [&](uint8_t ticket) {
    Claim& claim = claims_.at(ticket);
    if (!claim.is_to_wake || claim.waiters != 1) return true;
    if (const Time due = claim.fault.seen + early_.delay(); clock_() < due) {
      next = std::min(next, due);
      return false;
    }
    claim.is_to_wake = false;
    claim.is_woken = has_worked_ = true;
    woken_.at(next_woken_++ % woken_.size()) = claim.fault;
    commons_->lanes[claim.offer.lane]->wake(claim.entry.page());
    return true;
  });
  return next;
}

void Shard::take_orders() {
  for (size_t left = kOrdersAtOnce; left > 0; --left) {
    if (desk_.orders.empty() || free_.size() <= kTicketsForFaults ||
        !has_room_for(kFaultsAtOnce + 1) || !link_->has_room_ahead()) {
      return;
    }
    desk_.orders.drain([this](uintptr_t order) { follow(order); }, 1);
  }
}

// A fault may have claimed the page since, and the loop may have taken it back.
void Shard::follow(uintptr_t order) {
  const Offers::Entry entry = commons_->offers.find(order);
  const Offers::Offer offer = entry.get();
  if (offer.state != State::offered || offer.is_ordered == 0 || !has_lane(offer)) return;
  if (start(entry, offer, nullptr) == Start::changed) follow(order);
}

// The copy is looked up under the claim. Should its slot get other content, the claim is void.
Shard::Start Shard::start(Offers::Entry entry, Offers::Offer seen, const Fault* fault) {
  const auto refuse = [&](bool may_be_ordered) {
    if (may_be_ordered) tell(PageEnded{.address = entry.page().start}, true);
    return Start::refused;
  };
  if (free_.empty()) return refuse(seen.is_ordered != 0);
  const bool is_on_credit = seen.is_ordered == 0 && !commons_->offers.is_at_hand(seen);
  if (is_on_credit && commons_->credit.left() == 0 && !commons_->can_get(seen))
    return Start::refused;
  if (is_on_credit && !take_credit()) return Start::needs_credit;
  const uint8_t ticket = last_ticket_ = free_.back();
  free_.pop_back();
  Claim& claim = claims_.at(ticket);
  claim = {.entry = entry,
           .offer = seen,
           .since = now_,
           .image = commons_->offers.source_of(seen).pages.get(),
           .is_on_credit = is_on_credit,
           .waiters = fault != nullptr};
  if (!entry.claim(seen, ticket)) {
    release(ticket, false);
    return Start::changed;
  }
  has_worked_ = true;
  if (claim.image != nullptr && !begin_fetch(claim)) {
    watched_.push_back(ticket);
  } else if (!ask(ticket)) {
    release(ticket, false);
    // The loop may have ordered it during the claim.
    return refuse(true);
  }
  if (fault == nullptr) return Start::asked;
  claim.fault = *fault;
  claim.is_to_wake = is_polled_ && is_on_credit && claims() <= kMostEarlyWakes &&
                     claim.base != PublishedPatches::kZeros;
  if (claim.is_to_wake) {
    to_wake_.push_back(ticket);
    early_.planned();
  }
  claim.is_written = fault->write || (is_on_credit && ++reads_ % commons_->clean_period != 0);
  return Start::asked;
}

// No page comes into an image without a charge.
bool Shard::begin_fetch(Claim& claim) {
  claim.has_marked = (claim.is_on_credit || claim.offer.is_ordered != 0) &&
                     claim.image->begin_fetch(claim.offer.index);
  return claim.has_marked;
}

bool Shard::ask(Ticket ticket) {
  Claim& claim = claims_.at(ticket);
  claim.base = commons_->base_of(claim.offer);
  if (claim.base == PublishedPatches::kZeros) {
    alone_.push_back(static_cast<uint8_t>(ticket));
    return true;
  }
  const auto locator = commons_->offers.source_of(claim.offer).locators->find(claim.base);
  must_flush_ = true;
  if (locator) claim.alias = locator->alias;
  return locator && link_->ask(ticket, *locator, claim.waiters > 0);
}

void Shard::watch_images() {
  std::erase_if(watched_, [this](uint8_t ticket) {
    Claim& claim = claims_.at(ticket);
    if (begin_fetch(claim)) {
      if (ask(ticket)) return true;
    } else if (const PageIndex index = claim.offer.index; !claim.image->has(index) &&
                                                          !claim.image->is_idle_hole(index) &&
                                                          now_ < claim.since + kLongestWatch) {
      return false;
    }
    finish(ticket, {}, std::nullopt);
    return true;
  });
}

void Shard::finish(Ticket ticket, Bytes page, const std::optional<ShardFetch>& fetch) {
  const Claim& claim = claims_.at(ticket);
  const Range range = claim.entry.page();
  PageEnded ended{.address = range.start,
                  .is_on_credit = claim.is_on_credit,
                  .is_patched = claim.offer.is_patched != 0};
  PageWatch* watch = would_watch(claim) ? &desk_.watches.next() : nullptr;
  if (!page.empty() || !fetch)
    ended.end = install(claim, static_cast<uint8_t>(ticket), page, watch);
  const bool has_come = ended.end >= End::clean;
  // If it has not come, one fault goes to the loop, and the other threads fault again.
  // One that was woken too soon has a fault that is still unread.
  if (claim.waiters > (has_come && !claim.is_woken ? 0 : 1))
    commons_->lanes[claim.offer.lane]->wake(range);
  if (has_come && claim.waiters > 0) {
    ended.waiters = claim.waiters;
    ended.wait = clock_() - claim.fault.seen;
  }
  if (has_come || page.empty()) ended.fetch = fetch;
  if (ended.fetch && claim.alias) {
    ended.fetch->index = claim.alias->index;
    ended.fetch->is_of_alias = true;
  }
  ended.is_watched = has_come && watch != nullptr;
  if (ended.is_watched) desk_.watches.push_next();
  tell(ended, !has_come || (claim.offer.is_ordered != 0 && commons_->rings_for_misses));
  if (!has_come && claim.waiters > 0) tell(FaultHandedBack{claim.fault}, true);
  release(ticket, ended.end != End::declined);
}

// Only the commit shows that the patch which has been copied is this page's.
End Shard::install(const Claim& claim, uint8_t ticket, Bytes page, PageWatch* watch) {
  if (claim.alias && (*claim.alias->sketcher)(page).mac != claim.alias->mac) return End::declined;
  const PublishedPatches* patches = commons_->patches.get();
  const std::optional<Bytes> patch =
      claim.offer.is_patched != 0 ? patches->copy(claim.offer.index, claim.base, patch_) : Bytes();
  const std::optional<Offers::Offer> offer = patch ? claim.entry.commit(ticket) : std::nullopt;
  if (!offer) return End::declined;
  if (claim.image != nullptr) return map(claim, page);
  if (claim.offer.is_patched != 0) {
    page.empty() ? std::memset(rebuilt_.data(), 0, kPageBytes)
                 : std::memcpy(rebuilt_.data(), page.data(), kPageBytes);
    PageWatch unwanted;  // NOLINT(*-member-init)
    if (!Patch::apply(patches->sketcher, *patch, rebuilt_, watch != nullptr ? *watch : unwanted))
      return End::declined;
    page = rebuilt_;
  } else if (watch != nullptr) {
    watch->sketch = patches->sketcher(page).sketch;
    watch->patched.clear();
  }
  const bool may_write = offer->is_read_only == 0;
  const bool is_writable = may_write && (claim.is_written || offer->is_written != 0);
  const auto filled =
      commons_->lanes[claim.offer.lane]->install(claim.entry.page(), page, is_writable);
  if (filled.status != ProcessMemory::Status::done)
    return filled.progress ? End::incomplete : End::declined;
  return is_writable || (may_write && filled.overlap) ? End::dirty : End::clean;
}

// The page is published before the call that may wait, so no other process waits with it.
End Shard::map(const Claim& claim, Bytes page) {
  using enum ImagePages::Pin;
  const ImagePages::Pin pin = claim.image->pin(claim.offer.index, page);
  if (pin != there) return pin == refused ? End::declined : End::incomplete;
  const auto mapped = commons_->lanes[claim.offer.lane]->map_image(claim.entry.page());
  return mapped.status == ProcessMemory::Status::done ? End::clean : End::incomplete;
}

bool Shard::would_watch(const Claim& claim) {
  const uint32_t period = commons_->watch_period;
  return claim.offer.is_read_only == 0 && claim.base != PublishedPatches::kZeros && period != 0 &&
         ++unwatched_ % period == 0 && desk_.watches.room() > 0;
}

// A page that the process has a part of stays committed, with its credit, until the loop hears.
void Shard::release(Ticket ticket, bool is_installed) {
  const Claim claim = std::exchange(claims_.at(ticket), {});
  free_.push_back(static_cast<uint8_t>(ticket));
  if (claim.has_marked) claim.image->end_fetch(claim.offer.index);
  if (is_installed) return;
  claim.entry.give_up(static_cast<uint8_t>(ticket));
  if (claim.is_on_credit) commons_->credit.add(1);
}

}  // namespace pagelend::pager
