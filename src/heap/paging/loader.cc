#include "heap/paging/loader.h"

#include "heap/paging/chunk_content.h"
#include "heap/shards/crew.h"

namespace pagelend::pager {

using State = Page::State;

namespace {

/// A thread that has caught up with a long stream would fault on every few pages. So it sleeps this
/// much longer, in which time no more than that many pages come at 25 Gb/s.
constexpr Duration kLieIn = 300us;
constexpr size_t kLongStreamBytes = 128 * kPageBytes;
constexpr size_t kKeptLoads = 256;

}  // namespace

Loader::Loader(Timers& timers, Quota& quota, JobStatus& status, AddressSpace& space,
               ProcessMemory& memory)
    : timers_(timers),
      quota_(quota),
      status_(status),
      space_(space),
      memory_(memory),
      retry_(timers, [this] { install_delayed(); }),
      wake_late_(timers, [this] {
        for (const Range range : std::exchange(lying_in_, {})) memory_.wake(range);
      }) {}

Pool<Loader::Load>& Loader::pool() {
  thread_local Pool<Load> pool(kKeptLoads);
  return pool;
}

Loader::OwnedLoad Loader::take(uint64_t key) {
  OwnedLoad load = std::move(loads_.at(key));
  loads_.erase(key);
  return load;
}

void Loader::load(PageRef page, Charge charge, Urgency urgency, bool writable,
                  std::optional<Time> fault, std::shared_ptr<Receipt> receipt) {
  Load& load = pool().make();
  load.loader = this;
  load.key = page.key();
  load.range = page.range();
  load.charge = std::move(charge);
  load.urgency = urgency;
  load.writable = writable;
  load.receipt = std::move(receipt);
  if (PageObserver* observer = space_.residency().observer) {
    observer->loading(page.range(),
                      !page.chunk->image || !page.chunk->image->has(page.file_page()));
  }
  load.is_ordered = crew != nullptr && crew->take(page, fault.has_value(), writable);
  if (fault) load.faults.push_back(*fault);
  page->state = State::loading;
  loads_.insert_or_assign(page.key(), OwnedLoad(&load));
  if (page.chunk->image) {
    load.claim.emplace(page.chunk->image, page.file_page(),
                       static_cast<Image::Claim::Client&>(*this), page.key());
  }
  if (load.is_ordered) return;
  load.claim ? resume(page.key()) : fetch(load, page);
}

// Only whole pages are charged and evicted, so a half would be beyond the limit until its page is
// next missed, which may be never. The page comes back around that half, in its turn among faults.
void Loader::complete_marked() {
  if (only_faults_ || space_.residency().parked()) return;
  for (const uint64_t key : space_.take_incomplete()) {
    const auto charged = [this, key](Charge charge) {
      const PageRef page = space_.table().at_key(key);
      if (page && page->incomplete && is_worth_prefetching(page.range().start))
        load(page, std::move(charge), Urgency::ahead, false);
    };
    quota_.charge(1, lifetime_.guard(charged), true);
  }
}

void Loader::fetch(const Load& load, PageRef page) {
  if (on_fetch) on_fetch(page);
  const auto [set, index] = space_.stored(page);
  set.fetch(index, load.faults.empty() ? load.urgency : Urgency::fault,
            [handle = load.handle](const Fetched& fetched) {
              if (Load* current = pool().find(handle)) current->loader->arrived(*current, fetched);
            });
}

void Loader::resume(uint64_t key) {
  Load* load = loads_.at(key).get();
  const PageRef page = space_.table().at_key(key);
  if (!page || page->state != State::loading) return abandon(*load, page);
  const Image::Claim::Step step = load->claim->ask();
  if (step == Image::Claim::Step::fetch) return fetch(*load, page);
  if (step == Image::Claim::Step::map) {
    if (on_fetch) on_fetch(page);
    return arrived(*load, {.outcome = Outcome::local});
  }
  if (!load->faults.empty()) load->claim->hurry();
}

void Loader::hurry(uint64_t key) {
  const PageRef page = space_.table().at_key(key);
  if (!page || page->state != State::loading) return;
  const auto [set, index] = space_.stored(page);
  set.hurry(index);
}

void Loader::expect_mapping(PageRef page) {
  if (PageObserver* observer = space_.residency().observer) observer->loading(page.range(), false);
  space_.residency().share(page);
}

void Loader::join(PageRef page, bool writable, Time fault) {
  constexpr size_t kMaxWaiters = 256;
  Load& load = *loads_.at(page.key());
  if (writable) expect_write(page);
  if (load.faults.size() < kMaxWaiters) load.faults.push_back(fault);
  if (load.faults.size() > 1 || load.outcome || load.is_ordered) return;
  load.lies_in = load.urgency == Urgency::ahead && is_in_long_stream(page.origin());
  load.claim ? load.claim->hurry() : hurry(load.key);
}

bool Loader::is_in_long_stream(uintptr_t origin) {
  return std::ranges::all_of(std::array{kLongStreamBytes / 2, kLongStreamBytes}, [&](size_t bytes) {
    const PageRef later = space_.table().find_unfolded(origin + bytes);
    return later && later->state == State::loading;
  });
}

void Loader::expect_write(PageRef page) {
  Load& load = *loads_.at(page.key());
  load.writable |= !page.is_read_only();
  if (load.is_ordered) crew->entry_of(page).order(load.writable);
}

Loader::OwnedLoad Loader::take_ordered(PageRef page) {
  if (page->state != State::loading) return nullptr;
  OwnedLoad load = take(page.key());
  if (!load->faults.empty()) memory_.wake(page.range());
  if (load->receipt) load->receipt->installed = true;
  return load;
}

void Loader::installed_by_shard(PageRef page, const PageEnded& ended, Charge charge) {
  const OwnedLoad load = take_ordered(page);
  PageObserver* observer = space_.residency().observer;
  if (!load && observer != nullptr)
    observer->loading(page.range(), ended.fetch || !page.chunk->image);
  const bool has_waiters = load && !load->faults.empty();
  const Duration before = status_.counters().all_waits();
  status_.count([&](PagingCounters& counters) {
    ++(ended.fetch ? counters.remote : counters.local);
    if (ended.fetch || page.chunk->image) ++counters.by_shards;
    if (load && load->urgency != Urgency::fault && !ended.is_on_credit) ++counters.prefetched;
    if (ended.fetch && !page->touched) ++counters.first_reads;
    const auto add = [&](Duration wait) {
      ended.fetch ? counters.waits.add(wait) : void(counters.local_waits += wait);
    };
    for (size_t left = ended.waiters; left > 0; --left) add(ended.wait);
    if (!has_waiters) return;
    for (const Time fault : load->faults) add(timers_.now() - fault);
  });
  space_.waited += status_.counters().all_waits() - before;
  const bool is_demanded = has_waiters || ended.waiters > 0;
  if (page->resident()) return is_demanded ? space_.residency().touch(page) : void();
  const bool is_dirty = ended.end == PageEnded::End::dirty;
  enter(page, is_dirty, is_demanded, load && !ended.is_on_credit ? load->charge : charge);
}

// A page that was compressed would stay in memory twice if it kept its slot.
void Loader::enter(PageRef page, bool is_dirty, bool is_demanded, Charge& charge) {
  Image* image = page.chunk->image.get();
  if (image != nullptr && !image->needs_payer(page.file_page(), *this, is_demanded, charge))
    return space_.residency().share(page);
  if (page->source == Page::Source::scratch) {
    Patches& patches = space_.slots().patches();
    const bool was_compressed = patches.is_compressed(page->slot);
    const double part =
        static_cast<double>(patches.compressed_pages()) / static_cast<double>(quota_.limit());
    if (is_demanded) {
      space_.slots().compression.faulted(was_compressed,
                                         quota_.tenant().has_just_left(page->use, part));
    }
    is_dirty |= was_compressed;
  }
  const auto arrival = is_demanded ? Residency::Arrival::demanded : Residency::Arrival::prefetched;
  space_.residency().arrive(page, is_dirty ? State::dirty : State::clean, arrival, charge);
  if (is_dirty) space_.make_dirty(page);
}

void Loader::take_order_back(uint64_t key) {
  const auto found = loads_.find(key);
  if (found == loads_.end() || !found->second->is_ordered) return;
  const PageRef page = space_.table().at_key(key);
  if (!crew->entry_of(page).take_back()) return;
  found->second->is_ordered = false;
  found->second->claim ? resume(key) : fetch(*found->second, page);
}

void Loader::take_orders_back() {
  std::vector<uint64_t> keys;
  for (const auto& [key, load] : loads_) {
    if (load->is_ordered) keys.push_back(key);
  }
  for (const uint64_t key : keys) take_order_back(key);
}

void Loader::prefetch(std::span<const uintptr_t> addresses, Urgency urgency, bool writable,
                      const std::shared_ptr<Receipt>& receipt) {
  if (paused_ || space_.residency().parked()) return;
  const size_t most = quota_.longest_run();
  while (!addresses.empty() && awaiting_memory_ < quota_.tuning().queued_prefetch) {
    std::vector<uintptr_t> wanted;
    wanted.reserve(std::min(most, addresses.size()));
    for (; !addresses.empty() && wanted.size() < most; addresses = addresses.subspan(1)) {
      if (is_worth_prefetching(addresses.front())) wanted.push_back(addresses.front());
    }
    if (wanted.empty()) return;
    const size_t pages = wanted.size();
    awaiting_memory_ += pages;
    auto charged = [this, wanted = std::move(wanted), urgency, writable, receipt](Charge charge) {
      awaiting_memory_ -= wanted.size();
      prefetch_charged(wanted, std::move(charge), urgency, writable, receipt);
    };
    quota_.charge(pages, lifetime_.guard(std::move(charged)));
  }
}

void Loader::guess(std::vector<uintptr_t> addresses, Urgency urgency, bool writable,
                   const std::shared_ptr<Receipt>& receipt) {
  if (paused_) return;
  for (const uintptr_t address : addresses) {
    if (const PageRef page = space_.table().find_unfolded(address)) __builtin_prefetch(&*page);
  }
  const auto is_refused = [this](uintptr_t address) {
    const PageRef page = space_.table().find(address);
    return page && page->state == State::absent && !page.is_read_only() &&
           page->source != Page::Source::zeros && !known_access_.admit_guess(page.range());
  };
  // The proof for a stream's farthest page covers the others.
  addresses.erase(addresses.begin(),
                  std::remove_if(addresses.rbegin(), addresses.rend(), is_refused).base());
  prefetch(addresses, urgency, writable, receipt);
}

bool Loader::is_worth_prefetching(uintptr_t address) {
  if (only_faults_) return false;
  if (const PageRef page = space_.table().find(address)) {
    return page->state == State::absent && page->source != Page::Source::zeros;
  }
  const Area* area = space_.areas().find(address);
  return area != nullptr && area->file;
}

void Loader::prefetch_charged(std::span<const uintptr_t> addresses, Charge charge, Urgency urgency,
                              bool writable, const std::shared_ptr<Receipt>& receipt) {
  if (crew != nullptr) crew->expect(addresses);
  for (const uintptr_t address : addresses) {
    if (charge.pages() == 0 || !is_worth_prefetching(address)) continue;
    const PageRef page = space_.page_at(address);
    if (page)
      load(page, charge.split_off_one(), urgency, writable && !page.is_read_only(), {}, receipt);
  }
}

// Whoever hears of the shards' last pages must not have others installed.
bool Loader::withdraw() {
  memory_.withdraw(*this);
  const bool was_paused = std::exchange(paused_, true);
  const bool do_shards_rest = !rest_shards || rest_shards();
  paused_ = was_paused;
  return do_shards_rest;
}

void Loader::pause() {
  paused_ = true;
  (void)withdraw();
}

void Loader::resume() {
  if (std::exchange(paused_, false)) install_delayed();
  complete_marked();
}

bool Loader::is_stalled() {
  if (after_stall_.empty() && memory_.is_stalled()) after_stall([] {});
  return !after_stall_.empty();
}

void Loader::after_stall(std::function<void()> step) {
  after_stall_.push_back(std::move(step));
  if (after_stall_.size() > 1) return;
  stalled_at_ = timers_.now();
  paused_ = true;
  on_stall();
}

void Loader::end_stall() {
  while (!after_stall_.empty() && !memory_.is_stalled()) {
    const auto step = std::move(after_stall_.front());
    after_stall_.pop_front();
    step();
  }
}

Duration Loader::retry_delay() const {
  if (after_stall_.empty()) return kRetryDelay;
  return std::clamp((timers_.now() - stalled_at_) / 8, kRetryDelay, kLongestRetryDelay);
}

void Loader::forget_stale() {
  bool awaited = false;
  for (auto at = loads_.begin(); at != loads_.end();) {
    const PageRef page = space_.table().at_key(at->first);
    const Load& load = *at->second;
    if (load.is_ordered && page && page->state == State::loading &&
        crew->entry_of(page).get().is_ordered == 0) {
      page->state = State::absent;
    }
    const bool stale = !page || page->state != State::loading;
    awaited |= !load.faults.empty() && (stale || page.range() != load.range);
    at = stale ? loads_.erase(at) : std::next(at);
  }
  if (awaited) memory_.wake_all();
}

void Loader::arrived(Load& load, const Fetched& fetched) {
  if (fetched.outcome == Outcome::damaged) {
    const PageRef page = space_.table().at_key(load.key);
    if (!page) return;
    // The job may never need it, and a fault tries again.
    if (load.faults.empty()) return abandon(load, page);
    if (page.chunk->file) status_.fail(page.chunk->file->damage());
    status_.fail("a page could not be read back: the disk failed, or returned other bytes");
    return;
  }
  load.outcome = fetched.outcome;
  if (fetched.could_borrow) status_.count([](PagingCounters& counters) { ++counters.borrowable; });
  if (fetched.outcome == Outcome::disk && !load.faults.empty()) {
    status_.count(
        [&](PagingCounters& counters) { counters.waits_before_disk.add(fetched.before_disk); });
  }
  install(load, fetched.bytes);
}

void Loader::install(Load& load, Bytes bytes) {
  const PageRef page = space_.table().at_key(load.key);
  if (!page || page->state != State::loading) return abandon(load, page);
  Image* image = load.claim ? &load.claim->image() : nullptr;
  if (image != nullptr && image->has(page.file_page())) {
    if (bytes.empty() && load.outcome != Outcome::remote && load.outcome != Outcome::disk)
      load.outcome = Outcome::local;
    bytes = {};
  } else if (bytes.empty()) {
    return abandon(load, page);
  }
  if (paused_) return delay(load, bytes);
  // A thread that has caught up with its read-ahead would be woken for each page. Unless we know
  // that it waits, its fault is still unread, and is served when this batch of pages is in.
  memory_.install(*this,
                  {.key = load.key,
                   .range = page.range(),
                   .offset = page.range().start - page.origin(),
                   .writable = load.writable,
                   .waiters = load.lies_in ? 0 : load.faults.size(),
                   .image = image != nullptr ? image->files().get() : nullptr,
                   .image_page = page.file_page()},
                  bytes);
}

void Loader::delay(Load& load, Bytes bytes) {
  // Other processes must not wait for this one.
  if (load.claim && !bytes.empty()) {
    if (!load.claim->image().files()->write(load.claim->index(), bytes))
      return status_.fail(kNoMemoryForPage);
    load.claim->publish();
  }
  if (!load.held && !load.claim) load.held = std::make_unique<HeldPage>(quota_.memory(), bytes);
  delayed_.push_back(load.handle);
  if (!is_stalled() && !paused_) retry_.no_later_than(timers_.now() + kRetryDelay);
}

void Loader::installed(const ProcessMemory::Install& install, ProcessMemory::Filled filled,
                       Bytes bytes) {
  const auto entry = loads_.find(install.key);
  if (entry == loads_.end()) return;
  Load& load = *entry->second;
  const PageRef page = space_.table().at_key(load.key);
  // A thread may write to the half that has come.
  if (filled.progress && filled.status != ProcessMemory::Status::done) space_.mark_incomplete(page);
  if (filled.late) await_install(install, filled);
  if (filled.late || filled.status == ProcessMemory::Status::busy) return delay(load, bytes);
  if (load.claim && filled.status != ProcessMemory::Status::failed) load.claim->publish();
  if (filled.status != ProcessMemory::Status::done) {
    if (filled.status == ProcessMemory::Status::failed) status_.fail(kNoMemoryForPage);
    if (filled.status == ProcessMemory::Status::unmapped) note_unmapped(install.range);
    return abandon(load, page);
  }
  if (load.lies_in) {
    lying_in_.push_back(install.range);
    wake_late_.no_later_than(timers_.now() + kLieIn);
  } else if (install.waiters == 0 && !load.faults.empty()) {
    memory_.wake(install.range);
  }
  if (load.charge.pages() > 0 || !load.faults.empty()) count(load, page);
  if (load.receipt) load.receipt->installed = true;
  const bool dirty = install.writable || (filled.overlap && !page.is_read_only());
  const OwnedLoad over = take(load.key);
  enter(page, dirty, !load.faults.empty(), load.charge);
}

// The load is among the delayed ones meanwhile.
void Loader::await_install(const ProcessMemory::Install& install,
                           const ProcessMemory::Filled& filled) {
  after_stall([this, install, result = filled.late] {
    if (result->status != ProcessMemory::Status::busy) return installed(install, *result, {});
    if (result->progress) space_.mark_incomplete(space_.table().at_key(install.key));
  });
}

void Loader::count(const Load& load, PageRef page) {
  const Time now = load.faults.empty() ? Time() : memory_.clock() + (load.lies_in ? kLieIn : 0us);
  Duration waited{};
  for (const Time fault : load.faults) waited += now - fault;
  space_.waited += waited;
  status_.count([&](PagingCounters& counters) {
    if (load.urgency != Urgency::fault) ++counters.prefetched;
    if (load.outcome == Outcome::local) {
      ++counters.local;
      counters.local_waits += waited;
      return;
    }
    if (load.outcome == Outcome::disk && page->touched && waited > kSlowRead)
      counters.slow_reads += waited;
    ++(load.outcome == Outcome::remote ? counters.remote : counters.disk);
    if (!page->touched) ++counters.first_reads;
    for (const Time fault : load.faults) counters.waits.add(now - fault);
  });
}

// Whoever waits faults again, and finds the page as it is now.
void Loader::abandon(const Load& load, PageRef page) {
  if (page && page->state == State::loading) page->state = State::absent;
  if (page && page->incomplete) space_.mark_incomplete(page);
  if (!load.faults.empty()) memory_.wake_all();
  take(load.key);
}

void Loader::install_delayed() {
  for (const Handle handle : std::exchange(delayed_, {})) {
    Load* load = pool().find(handle);
    if (load == nullptr) continue;
    // Once the kernel has refused one, it would refuse the rest.
    delayed_.empty() ? install(*load, load->held ? load->held->bytes() : Bytes())
                     : delayed_.push_back(handle);
  }
}

}  // namespace pagelend::pager
