#include "heap/unpaged/grant.h"

#include "abi/overcommit.h"

namespace pagelend::pager {
namespace {

using Kind = job::Call::Kind;

/// Enough for a small program never to ask.
constexpr size_t kLeastSlackPages = (size_t{2} << 20U) / kPageBytes;
constexpr size_t kMaxArrays = 256;
/// After that a fork is taken to have failed.
constexpr Duration kKeepForChild = 2s;
/// A hook that takes longer belongs to a stopped process, and a child that does has no agent.
constexpr Duration kMaxHookTime = 500ms;
/// A program that has not grown for this long will not soon use the rest of what it has mapped.
constexpr Duration kSettled = 2s;

}  // namespace

Grant::Grant(Timers& timers, BlockingCalls blocking, Memory& memory, Quota& quota,
             JobStatus& status, Adopter& adopter, Userfault& userfault, bool makes_raw_calls,
             Paging& paging)
    : timers_(timers),
      blocking_(blocking),
      memory_(memory),
      quota_(quota),
      status_(status),
      adopter_(adopter),
      userfault_(userfault),
      makes_raw_calls_(makes_raw_calls),
      paging_(paging),
      reservation_(timers, quota,
                   {.revoke = [this] { take_over(); },
                    .anonymous_pages = [this] { return own_pages_in(size_of(process_)); }}),
      for_children_(timers, quota, {.revoke = [this] { take_over(); }}),
      shared_blocks_(timers, quota, userfault, record_.id(), [this] { take_over(); }),
      untouched_(userfault, makes_raw_calls ? 0 : quota.tuning().reserved_block, record_.id()),
      grew_at_(timers.now()),
      await_hooks_(timers, [this] { await_hooks(); }),
      expire_forks_(timers, [this] {
        forks_ = 0;
        for_children_.shrink(SIZE_MAX);
      }) {}

void Grant::set_manager(Manager manager) {
  manager_ = manager;
  record_->manager = static_cast<uint64_t>(manager);
}

void Grant::add_array(Range range) {
  if (arrays_.size() == kMaxArrays) return;
  arrays_.push_back(range);
  kept_arrays_.emplace_back(record_.id(), kept::Array{range.start, range.end});
}

void Grant::inherit(const kept::Found<kept::Grant>& earlier, size_t adopted_pages,
                    SharedBlocks::Known& shared) {
  const auto manager = static_cast<Manager>(earlier->manager);
  // A daemon may have died as it let go of a paged process's blocks. Writes there would never pass.
  if (manager != Manager::node) {
    shared_blocks_.inherit(earlier, shared);
    untouched_.inherit(earlier);
  }
  adopted_pages_ = adopted_pages;
  for (const auto& array : earlier.all<kept::Array>()) add_array({array->start, array->end});
  is_inherited_ = awaits_other_jobs_ = true;
  manager == Manager::changing ? take_over() : set_manager(manager);
}

void Grant::reserve_inherited() {
  awaits_other_jobs_ = false;
  shared_blocks_.reserve_inherited();
  if (shared_ != nullptr) reserve_first();
}

// Until it is charged, its cgroup's figures would show what it has as other programs' memory.
// One that must be paged still needs what it has, or that would be charged again as it is adopted.
void Grant::reserve_first() {
  if (is_open() && is_inherited_) {
    const ProcessSize size = size_of(process_);
    const size_t has = own_pages_in(size) - std::min(own_pages_in(size), adopted_pages_);
    if (!is_kernels() || !reservation_.try_grow(pages_for(size, 0)))
      reservation_.try_grow(std::min(has, quota_.spare()));
  }
  if (is_kernels()) reservation_.try_grow(slack_for(pages()));
  publish();
}

size_t Grant::inherit(Grant& parent) {
  for (const Range array : parent.arrays_) add_array(array);
  is_forked_ = true;
  shared_blocks_.inherit(parent.shared_blocks_);
  untouched_.inherit(parent.untouched_);
  if (parent.forks_ > 0) {
    reservation_.take_from(parent.for_children_, parent.for_children_.pages() / parent.forks_--);
  } else if (parent.is_open()) {
    reservation_.try_grow(parent.pages());
  }
  if (parent.manager_ == Manager::changing) take_over();
  if (parent.is_open()) return 0;
  set_manager(Manager::node);
  const size_t in_vain = pages();
  spend(in_vain);
  return in_vain;
}

void Grant::attach(job::Grant& shared, const ProcessHandle& process) {
  shared_ = &shared;
  process_ = process;
  // A strict kernel drops the flag by which a takeover finds the memory, so that must come first.
  if (is_kernels() && agent::overcommit_policy() == agent::Overcommit::strict) take_over();
  if (!awaits_other_jobs_) reserve_first();
  if (manager_ == Manager::changing) await_hooks_.soon();
}

void Grant::detach() {
  shared_ = nullptr;
  call_.reset();
  take_over();
}

void Grant::publish(size_t pages) {
  if (shared_ == nullptr) return;
  shared_->bytes = job::Grant::kUnchargedBytes + (pages + shared_blocks_.pages()) * kPageBytes +
                   untouched_.bytes();
  shared_->untouched_bytes = untouched_.bytes();
  shared_->manager = manager_;
}

bool Grant::prepay(uintptr_t address) {
  shared_blocks_.give_up_to(address, reservation_);
  if (shared_blocks_.holds(address) || ((has_lapsed_ || is_open()) && pages() == 0)) return false;
  spend(1);
  return true;
}

// During a takeover the thread waits until the whole block has been charged.
bool Grant::intercept_write(uintptr_t address) {
  if (is_kernels() && !shared_blocks_.unshare(address, reservation_)) take_over();
  return is_kernels() || shared_blocks_.is_protecting() || shared_blocks_.holds(address);
}

// Other memory that is watched has been moved by a raw call, or was known to an earlier daemon.
// A fault that meets a stall comes again after it.
bool Grant::intercept_touch(uintptr_t address) {
  const uintptr_t page = round_down(address, kOsPageBytes);
  if (!untouched_.holds(address)) {
    if (shared_ == nullptr) return false;
    const std::optional<bool> is_watched = userfault_.watches({page, page + kOsPageBytes});
    if (is_watched == true) take_over();
    return is_watched.value_or(true);
  }
  // Finding the process's pages takes seconds on a large node, and these blocks need none of that.
  if (!is_kernels()) return !adopter_.adopt_early(untouched_.around(address));
  using enum UntouchedBlocks::Size;
  // Each worker of a pool would take a large block.
  const bool has_plenty = pages() < quota_.spare() && !is_forked_;
  const auto size = has_plenty ? large : is_walk(page) ? doubled : small;
  untouched_.touch(address, size, reservation_) ? publish() : take_over();
  return true;
}

bool Grant::is_walk(uintptr_t page) {
  if (userfault_.lock().is_stalled() || std::exchange(has_looked_in_vain_, false)) return false;
  const Attempt<bool> look = userfault_.lock().attempt([process = process_, page] {
    return !populated_halves(open_pagemap(process), {page - kOsPageBytes, page}, 1).empty();
  });
  has_looked_in_vain_ = !look.now;
  return look.now == true;
}

// A hook's discard ends before a takeover starts, and a raw call's may not.
void Grant::discarding(Range range) {
  if (is_open() && discarded().within(range) != range) adopter_.avoid(range);
}

void Grant::forget(Range range) {
  if (!shared_blocks_.forget(range) || shared_ == nullptr) return;
  publish();
  review(size_of(process_));
}

void Grant::unmapped(Range range) {
  untouched_.forget(range);
  publish();
}

bool Grant::intercept(const Call& call) {
  constexpr std::array kNeedThePager{Kind::map_file, Kind::pin, Kind::page_out, Kind::touch};
  if (!is_open()) return false;
  call_ = call;
  if (!is_kernels() || std::ranges::count(kNeedThePager, call.kind) > 0 ||
      reservation_.is_growing() || for_children_.is_growing() || shared_blocks_.is_protecting() ||
      is_searching_ || (call.kind == Kind::on_fork && untouched_.overlaps(call.range))) {
    take_over();
  } else if (call.kind == Kind::map) {
    add_array(call.range);
    cover(0);
  } else if (call.kind == Kind::grant) {
    cover(std::min(call.value, job::kEverywhere.end));
  } else if (call.kind == Kind::grant_mapping) {
    cover_mapping(call.range.within(job::kEverywhere));
  } else if (call.kind == Kind::reserve) {
    reserve(call.range.within(job::kEverywhere), call.value != 1);
  } else if (call.kind == Kind::fork) {
    prepare_fork(call.value == job::Call::kMayProtect);
  } else if (call.kind == Kind::lock) {
    finish(process_.look(locked_bytes) + call.range.bytes() <= quota_.limit() * kPageBytes / 8, 1);
  } else {
    call_.reset();
    if (call.kind == Kind::on_fork) forget(call.range);
    return false;
  }
  return true;
}

void Grant::reserve(Range range, bool opens) {
  const bool fits = is_kernels() && shared_blocks_.make_own(range, reservation_) &&
                    (!opens || untouched_.open(range, reservation_));
  if (!fits || !opens || !untouched_.overlaps(range)) return finish(fits);
  paging_.loader().after_stall([this, range] { reserve(range, true); });
}

size_t Grant::pages_for(const ProcessSize& size, size_t more_bytes) const {
  const size_t bytes = shared_->needed_by(size.writable, size.anonymous) + more_bytes;
  const size_t covered =
      job::Grant::kUnchargedBytes + shared_blocks_.pages() * kPageBytes + untouched_.bytes();
  return round_up(bytes - std::min(bytes, covered), kPageBytes) / kPageBytes;
}

size_t Grant::slack_for(size_t pages) const {
  return std::min(pages / 8 + kLeastSlackPages,
                  quota_.spare() / std::max<size_t>(16, 8 * shared_blocks_.family_size()));
}

size_t Grant::own_pages_in(const ProcessSize& size) const {
  return size.anonymous / kPageBytes -
         std::min(size.anonymous / kPageBytes, shared_blocks_.pages());
}

// Without /proc nothing is known of its size.
void Grant::cover(size_t more_bytes) {
  const ProcessSize size = size_of(process_);
  const size_t needed = pages_for(size, more_bytes);
  const size_t missing = needed - std::min(needed, pages());
  if (size.writable == 0 || missing > quota_.spare()) return take_over();
  const size_t wanted = needed + std::min(slack_for(needed), quota_.spare() - missing);
  // A process with several threads cannot count for itself.
  const auto count = static_cast<int64_t>(
      call_->kind == Kind::map ? 0
                               : shared_->needed_by(size.writable, size.anonymous) + more_bytes);
  if (wanted <= pages()) return finish(true, count);
  reservation_.grow(wanted - pages(), [this, count](bool fits) { finish(fits, count); });
}

// A process that leaves most of the spare memory to others is spared a fault for each block.
void Grant::cover_mapping(Range mapping) {
  if (pages() + mapping.bytes() / kPageBytes > (pages() + quota_.spare()) / 3 &&
      pages_for(size_of(process_), 0) > pages() && untouched_.add(mapping))
    publish();
  cover(0);
}

// Of what each child would be charged for. One that has many children already may make many more.
bool Grant::is_worth_a_look(size_t pages, size_t part_of_spare) const {
  return pages >= kLeastSlackPages / 2 &&
         pages * shared_blocks_.family_size() >=
             std::max(quota_.spare() / part_of_spare, 4 * kLeastSlackPages);
}

// Protection costs a look at every page, and a fault for each block that is written afterwards. A
// small part of the node's spare memory is cheaper.
void Grant::prepare_fork(bool may_protect) {
  const size_t own = own_pages_in(size_of(process_));
  if (!may_protect || !is_worth_a_look(own, 32)) return watch_untouched();
  shared_blocks_.protect(blocking_, process_, reservation_, [this] {
    if (is_kernels()) watch_untouched();
  });
}

// Otherwise each child would be charged for the stacks and buffers that its parent has never used.
// The hook that is forking keeps the others out, so the reservation can shrink at once.
void Grant::watch_untouched() {
  const ProcessSize size = size_of(process_);
  const size_t needed = pages_for(size, 0);
  if (!is_worth_a_look(needed - std::min(needed, own_pages_in(size)), 128))
    return reserve_for_child();
  is_searching_ = true;
  const auto watch = [this](const std::vector<Range>& runs) {
    is_searching_ = false;
    if (!is_kernels()) return;
    const size_t before = untouched_.bytes();
    for (const Range run : runs) untouched_.add(run);
    const size_t unneeded = pages() - std::min(pages(), pages_for(size_of(process_), 0));
    spend(std::min((untouched_.bytes() - before) / kPageBytes, unneeded));
    reserve_for_child();
  };
  blocking_.fetch(std::bind_front(UntouchedBlocks::find_in, process_), lifetime_.guard(watch));
}

void Grant::reserve_for_child() {
  const ProcessSize size = size_of(process_);
  if (size.writable == 0) return take_over();
  const size_t before = for_children_.pages();
  for_children_.grow(pages_for(size, 0), [this, before](bool fits) {
    if (fits && is_kernels()) {
      ++forks_;
    } else {
      for_children_.shrink(for_children_.pages() - std::min(before, for_children_.pages()));
    }
    expire_forks_.start_in(kKeepForChild);
    finish(fits);
  });
}

void Grant::finish(bool fits, int64_t result) {
  if (!fits || !is_kernels()) return take_over();
  publish();
  if (std::exchange(call_, {})) paging_.answer(result);
}

void Grant::count_used(size_t pages) {
  if (pages > used_pages_) grew_at_ = timers_.now();
  paging_.space().residency().add_touched(
      static_cast<ptrdiff_t>(pages - std::exchange(used_pages_, pages)));
}

// Other jobs must not wait for a process that cannot be adopted. What it has is then charged as
// memory outside the pager, which leaves them room.
void Grant::lapse() {
  has_lapsed_ = true;
  shared_blocks_.forget(job::kEverywhere);
  spend(pages());
}

void Grant::review(const ProcessSize& size) {
  // What it waits for may be a look into /proc, which waits for the mapping lock. Any call that
  // needs the lock makes a stall of that, for which the process is parked.
  if (manager_ == Manager::changing || paging_.loader().paused() || paging_.agent()->is_silent())
    std::ignore = userfault_.is_dead();
  // Under a new daemon, a frozen process stays like this.
  const bool waits = paging_.loader().is_stalled() || paging_.loader().paused();
  if (manager_ == Manager::changing && waits && paging_.agent()->is_silent()) lapse();
  if (!is_kernels() || call_ || size.writable == 0) return;
  const size_t needed = pages_for(size, 0);
  count_used(std::min(own_pages_in(size), needed));
  if (needed > pages()) {
    if (shared_->asks_later != 0) return;
    return finish(reservation_.try_grow(needed - pages()));
  }
  if (pages() > needed + 2 * slack_for(needed)) return shrink_to_need();
  if (is_wasteful()) take_over();
}

// Paged, it would be charged only for what it touches.
bool Grant::is_wasteful() const {
  const Memory& memory = memory_;
  const size_t unused = pages() - used_pages_;
  if (quota_.is_short()) {
    return unused > std::min(std::max(used_pages_, kLeastSlackPages), quota_.limit() / 32);
  }
  const bool guests_want_it = memory.hosted() > 0 && memory.free() < memory.limit() / 32;
  return guests_want_it && unused > memory.limit() / 8 && timers_.now() - grew_at_ > kSettled;
}

// A hook that starts after the lower limit has been published obeys it. Any other spoils the try.
void Grant::shrink_to_need() {
  const uint32_t hooks = shared_->hooks;
  const ProcessSize size = size_of(process_);
  const size_t needed = size.writable != 0 ? pages_for(size, 0) : pages();
  const size_t kept = std::min(needed + slack_for(needed), pages());
  publish(kept);
  if (hooks % 2 == 0 && shared_->hooks == hooks) spend(pages() - kept);
  publish();
}

void Grant::take_over() {
  if (!is_kernels()) return;
  set_manager(Manager::changing);
  revoked_at_ = timers_.now();
  publish();
  await_hooks_.soon();
}

// Once the hook that is under way has ended or called, every other waits for us.
void Grant::await_hooks() {
  const Duration waited = timers_.now() - revoked_at_;
  const bool must_wait = shared_ == nullptr || (shared_->hooks % 2 == 1 && !call_);
  if ((must_wait && waited < kMaxHookTime) || shared_blocks_.is_protecting()) {
    return await_hooks_.start_in(kRetryDelay + std::min(waited, kMaxHookTime) / 4);
  }
  if (shared_ == nullptr) {
    return untouched_.open_all(adopter_.adopted()) ? release_all()
                                                   : await_hooks_.start_in(kLongestRetryDelay);
  }
  // Memory that changes its watcher loses the protection by which shared blocks are charged.
  if (shared_blocks_.pages() == 0 && !settle_lanes())
    return await_hooks_.start_in(kRetryDelay + std::min(waited, kMaxHookTime) / 4);
  count_used(0);
  adopter_.adopt_all({arrays_, makes_raw_calls_, shared_blocks_.pages() > 0},
                     [this] { on_taken_over(); });
  userfault_.wake_all();
}

void Grant::release_all() {
  spend(pages());
  shared_blocks_.clear();
  untouched_.forget(job::kEverywhere);
  userfault_.wake_all();
}

void Grant::on_taken_over() {
  set_manager(Manager::node);
  release_all();
  publish();
  if (!call_) return;
  paging_.changes().add(*std::exchange(call_, {}));
  paging_.changes().apply();
}

}  // namespace pagelend::pager
