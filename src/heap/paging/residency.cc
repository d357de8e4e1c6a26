#include "heap/paging/residency.h"

#include "heap/images/image.h"

namespace pagelend::pager {
namespace {

/// Evictions that are under way make room far sooner.
constexpr Duration kMaxPauseWithoutRoom = 1s;
constexpr size_t kMaxStarvedLooks = 16;

uint64_t name_of(PageRef page, uint64_t residence) {
  return page.range().start / kPageBytes + (residence << 44U);
}

}  // namespace

Residency::Residency(Slicer& slicer, Quota& quota, FixedPages& parked, const TableBudget& tables,
                     JobStatus& status, PageTable& table)
    : quota_(quota),
      node_parked_(parked),
      tables_(tables),
      status_(status),
      set_(quota.tenant()),
      table_(table),
      id_(set_.attach(*this)),
      settle_(slicer, [this] { settle(); }),
      charge_rest_(slicer.timers(), [this] { charge_rest(); }),
      end_pauses_(slicer.timers(), [this] { end_pauses(); }) {}

Residency::~Residency() {
  PL_CHECK(size_ == 0);
  set_.detach(id_);
}

void Residency::arrive(PageRef page, Page::State state, Arrival arrival, Charge& charge) {
  PL_CHECK(!page->resident());
  charge.spend_one();
  if (page.chunk->image) page.chunk->image->add_payer(page.file_page());
  if (!parked_ && page->use.evicted == 1) learn_from_return(page, arrival);
  page->state = state;
  kept::in_order();
  page->incomplete = false;
  if (page->source == Page::Source::file) page->slot = 0;
  const size_t touched = page->touched ? status_.touched_pages() : 0;
  status_.refaults.came(name_of(page, id_), touched - std::min(touched, quota_.held()));
  if (!page->touched) add_touched(1);
  page->touched = true;
  ++size_;
  parked_ ? count_parked() : list(page, arrival);
  if (presence != nullptr) presence->mark(page.range(), true);
  if (on_arrival) on_arrival(page);
}

// The policy goes by each page's history, and is slow to follow a program that turns from one array
// to another. While its victims often come straight back, each of them vouches for its chunk.
void Residency::learn_from_return(PageRef page, Arrival arrival) {
  constexpr double kOften = 0.2;
  constexpr int kMemory = 64;
  const bool regretted = arrival == Arrival::demanded && set_.has_just_left(page->use);
  regrets_ += ((regretted ? 1 : 0) - regrets_) / kMemory;
  if (!regretted || regrets_ < kOften) return;
  for (PageRef near{page.chunk}; near; near = near.next()) {
    if (!near->resident() || near->use.ordered || near->use.touched == 1) continue;
    keep(near);
    touch(near);
  }
}

void Residency::adopt(PageRef page, Page::State state) {
  if (page.chunk->image) return share(page);
  if (parked_) {
    ++uncharged_;
    ++parked_limit_;
  } else {
    quota_.force_charge(1);
  }
  Charge charge(quota_, 1);
  arrive(page, state, Arrival::found, charge);
}

void Residency::inherit(PageRef page, Page::State state) {
  if (page.chunk->image || parked_) return adopt(page, state);
  quota_.charge_unbidden(1);
  Charge charge(quota_, 1);
  arrive(page, state, Arrival::prefetched, charge);
}

void Residency::adopt_half(PageRef page, Page::State state) {
  if (page.chunk->image || parked_) return adopt(page, state);
  ++unpaid_halves_;
  Charge none(quota_, 1);
  arrive(page, state, Arrival::prefetched, none);
}

void Residency::charge_halves() {
  if (unpaid_halves_ == 0) return;
  for (Charge charge = quota_.try_charge(unpaid_halves_); charge.pages() > 0; --unpaid_halves_)
    charge.spend_one();
}

void Residency::share(PageRef page) {
  page->state = Page::State::clean;
  page->use.is_shared = 1;
  if (!page->touched) add_touched(1);
  page->touched = true;
  ++shared_;
  if (presence != nullptr) presence->mark(page.range(), true);
  if (on_arrival) on_arrival(page);
}

void Residency::pay_for(PageRef page, Arrival arrival, Charge& charge) {
  page->state = Page::State::absent;
  page->use.is_shared = 0;
  --shared_;
  arrive(page, Page::State::clean, arrival, charge);
}

void Residency::touch(PageRef page) {
  if (page->use.resident != 0) set_.touch(page->use);
}

void Residency::foresee(PageRef page) {
  keep(page);
  set_.foresee(page->use);
}

Age Residency::leave(PageRef page) {
  PL_CHECK(page->resident() && !page->use.ordered);
  const Age age = set_.age(page->use);
  if (page->use.resident != 0) unlist(page);
  if (observer != nullptr) observer->leaving(page.range());
  if (on_leave) on_leave(page);
  if (presence != nullptr) presence->mark(page.range(), false);
  page->state = Page::State::absent;
  if (page->use.is_shared != 0) {
    page->use.is_shared = 0;
    --shared_;
    return age;
  }
  if (page.chunk->image) page.chunk->image->remove_payer(page.file_page());
  status_.refaults.left(name_of(page, id_));
  leaving_ -= page->leaving ? 1 : 0;
  page->leaving = false;
  --size_;
  if (unpaid_halves_ > 0) {
    --unpaid_halves_;
    return age;
  }
  // A victim moves into a frame, which must take the place of a charge.
  uncharged_ > (parked_ ? 0 : size_) ? void(--uncharged_) : quota_.release(1);
  owed_ = std::min(owed_, uncharged_);
  count_parked();
  return age;
}

void Residency::choose(PageRef page) {
  if (page->leaving || page->use.is_shared != 0) return;
  page->leaving = true;
  ++leaving_;
  if (presence != nullptr) presence->mark(page.range(), false);
  on_victim(page);
}

void Residency::keep(PageRef page) {
  if (!page->leaving) return;
  page->leaving = false;
  --leaving_;
  if (presence != nullptr) presence->mark(page.range(), true);
  if (page->use.leaving != 0) set_.keep(id_, page.key(), page->use);
}

void Residency::park() {
  if (parked_) return;
  parked_ = true;
  uncharged_ += std::exchange(unpaid_halves_, 0);
  const size_t limit = quota_.memory().limit();
  parked_limit_ = size_ + quota_.limit() / 8;
  const size_t taken = node_parked_.total() + tables_.charged_pages();
  const size_t allowed = awaits_disk_ ? size_ : limit / 2 - std::min(limit / 2, taken);
  const size_t surplus = size_ - uncharged_ - std::min(size_ - uncharged_, allowed);
  uncharged_ += surplus;
  quota_.release(surplus);
  owed_ = std::min(owed_, allowed - (size_ - uncharged_));
  count_parked();
  hand_ = 0;
  settle();
}

void Residency::park_for_disk() {
  awaits_disk_ = true;
  park();
  let_grow_by(0);
}

// Looks are counted, since the clock also runs while the daemon is stopped.
bool Residency::starves_node() {
  const Memory& memory = quota_.memory();
  const Time since = memory.awaited_since();
  const bool crowds =
      node_parked_.total() > memory.limit() / 2 && quota_.parked_pages > memory.limit() / 4;
  const bool is_same_wait = std::exchange(awaited_since_, since) == since && since != kNever;
  starved_looks_ = crowds && is_same_wait ? starved_looks_ + 1 : 0;
  return starved_looks_ >= kMaxStarvedLooks;
}

void Residency::charge_inherited(size_t at_once, std::shared_ptr<void> pause) {
  at_once = std::min(at_once, uncharged_);
  uncharged_ -= at_once;
  owed_ = uncharged_;
  quota_.force_charge(at_once);
  count_parked();
  pauses_.push_back(std::move(pause));
  end_pauses_.start_in(kMaxPauseWithoutRoom);
  if (pauses_.size() == 1 || owed_ == 0) charge_rest();
}

void Residency::charge_rest() {
  if (owed_ == 0) {
    end_pauses_.cancel();
    return pauses_.clear();
  }
  end_pauses_.start_in(kMaxPauseWithoutRoom);
  quota_.charge(std::min(owed_, quota_.longest_run()), lifetime_.guard([this](Charge charge) {
    for (; charge.pages() > 0 && owed_ > 0; --owed_, --uncharged_) charge.spend_one();
    count_parked();
    charge_rest_.soon();
  }));
}

// The pause holds the fork, and so all of the parent's new children, which get no agent meanwhile.
// They may have all of the memory, and then only they can make the room.
void Residency::end_pauses() {
  if (parked_) pauses_.clear();
}

void Residency::unpark() {
  awaits_disk_ = false;
  if (!std::exchange(parked_, false)) return;
  count_parked();
  hand_ = 0;
  settle();
}

PageUse* Residency::use_of(uint64_t key) {
  const PageRef page = table_.at_key(key);
  return page ? &page->use : nullptr;
}

void Residency::evict(std::span<const uint64_t> keys) {
  for (const uint64_t key : keys) {
    const PageRef page = table_.at_key(key);
    // Each victim's frame must take the place of a charge.
    if (!parked_ && (owed_ == 0 || leaving_ + owed_ < size_)) {
      choose(page);
      continue;
    }
    set_.keep(id_, key, page->use);
    if (parked_) unlist(page);
  }
}

Residence::Runs Residency::runs_at(uint64_t key) {
  return table_.at_key(key).chunk->image ? Runs::across_holes : Runs::of_neighbours;
}

Residence::Cost Residency::cost_of(uint64_t key) {
  const PageRef page = table_.at_key(key);
  if (page->source != Page::Source::zeros && !needs_push(page)) return Cost::nothing;
  return page->state == Page::State::clean ? Cost::push : Cost::write;
}

void Residency::list(PageRef page, Arrival arrival) {
  ++listed_;
  set_.add(id_, page.key(), page->use, arrival);
}

void Residency::unlist(PageRef page) {
  --listed_;
  set_.remove(id_, page.key(), page->use);
}

// Each charge may have to drop a hosted page, so those are made in slices too.
void Residency::settle() {
  const size_t due = parked_ ? 0 : std::min(uncharged_ - owed_, kSlicePages);
  uncharged_ -= due;
  if (due > 0) quota_.charge_unbidden(due);
  for (size_t left = kSliceChunks; left > 0 && !settled(); --left) {
    Chunk* chunk = table_.following(hand_);
    hand_ = chunk->range.end;
    if (chunk->is_folded()) continue;
    for (PageRef page{chunk}; page; page = page.next()) {
      if (!page->resident() || page->use.is_shared != 0 || (page->use.resident != 0) != parked_)
        continue;
      parked_ ? unlist(page) : list(page, Arrival::found);
    }
  }
  if (!settled() || (!parked_ && uncharged_ > owed_)) settle_.ask();
}

void Residency::count_parked() {
  const size_t pages = parked_ ? size_ - uncharged_ : 0;
  const size_t size = parked_ ? size_ : 0;
  quota_.parked_size += size - std::exchange(counted_parked_size_, size);
  quota_.parked_pages += pages - counted_parked_;
  node_parked_.set(counted_parked_, pages);
}

}  // namespace pagelend::pager
