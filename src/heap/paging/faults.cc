#include "heap/paging/faults.h"

#include "heap/paging/chunk_content.h"

namespace pagelend::pager {
namespace {

using State = Page::State;
using Status = ProcessMemory::Status;

/// Several threads can fault on a page at once, so one fault does not show that it is missing.
constexpr uint8_t kSurprisesToBelieve = 16;

/// Fewer first touches in a chunk may be all that it ever gets, as at the top of a stack.
constexpr ptrdiff_t kScatteredTouches = 4;

Range half_at(uintptr_t address) {
  return {round_down(address, kOsPageBytes), round_down(address, kOsPageBytes) + kOsPageBytes};
}

bool is_untouched(PageRef page) {
  return page->state == State::absent && page->source == Page::Source::zeros;
}

Miss miss_of(const Fault& fault, PageRef page) {
  return {.thread = fault.thread,
          .address = fault.address,
          .origin = page.origin(),
          .start = page.range().start,
          .write = fault.write,
          .under_way = page->state != State::absent};
}

}  // namespace

Faults::Faults(Timers& timers, Quota& quota, JobStatus& status, AddressSpace& space,
               ProcessMemory& memory, Loader& loader, Evictor& evictor, Range staging,
               Listener& listener)
    : timers_(timers),
      quota_(quota),
      status_(status),
      space_(space),
      memory_(memory),
      loader_(loader),
      evictor_(evictor),
      staging_(staging),
      listener_(listener),
      streams_(quota, space, loader),
      retry_(timers, [this] { serve_held(); }) {
  predictors_.add(streams_);
}

void Faults::serve(const Fault& fault, Charge charge) {
  if (waiting_.contains(fault) && !is_exempt(fault)) return;
  if (loader_.is_stalled() || loader_.paused() || evictor_.has_lost_pages()) return hold(fault);
  if (staging_.contains(fault.address)) return serve_staging(fault);
  const PageRef page = space_.page_at(fault.address);
  if (!page) return serve_unknown(fault);
  if (page->use.ordered && !evictor_.recall(page.range())) return hold(fault);
  if (fault.protection && page->source == Page::Source::file) {
    if (!space_.areas().find(fault.address)->writable)
      status_.note(
          "it wrote to a file that it had mapped read-only, which the kernel then refused");
    else
      status_.note("the parts that it wrote of " + page.chunk->file->name() +
                   " went back to the kernel");
    listener_.wrote_to_file(fault.address);
    return hold(fault);
  }
  if (fault.protection && is_untouched(page)) {
    if (memory_.unprotect(page.range()) == Status::busy) hold_briefly(fault);
    return;
  }
  if (page->state == State::absent) return serve_absent(fault, page, std::move(charge));
  if (page->state == State::loading) {
    return predictors_.missed(miss_of(fault, page),
                              [&] { loader_.join(page, fault.write, fault.seen); });
  }
  space_.residency().keep(page);
  if (fault.protection) return make_writable(fault, page);
  predictors_.missed(miss_of(fault, page), [&] { serve_surprise(fault, page); });
}

void Faults::serve_held() {
  if (loader_.paused()) return;
  if (std::exchange(overflowed_, false)) memory_.wake_all();
  for (const Fault& fault : std::exchange(held_, {})) {
    waiting_.erase(fault);
    serve(fault);
  }
}

void Faults::hear(const PageMissed& missed) {
  const PageRef page = loader_.paused() ? PageRef{} : space_.table().find(missed.fault.address);
  if (!page) return;
  Miss miss = miss_of(missed.fault, page);
  miss.under_way = missed.was_under_way;
  misses_forked_ = page.chunk->is_forked;
  space_.slots().compression.missed_by(miss.thread);
  if (!miss.under_way && !missed.is_written && !page.is_read_only())
    write_habit_.arrives_protected(miss.origin);
  predictors_.missed(miss, [] {});
}

void Faults::exempt(std::vector<pid_t> threads) {
  exempt_ = std::move(threads);
  if (!exempt_.empty()) memory_.wake_all();
}

bool Faults::is_exempt(const Fault& fault) const {
  return !fault.write && std::ranges::count(exempt_, fault.thread) > 0;
}

void Faults::hold(const Fault& fault) {
  if (held_.size() == kMaxWaiting) return void(overflowed_ = true);
  held_.push_back(fault);
  waiting_.insert(fault);
}

void Faults::hold_briefly(const Fault& fault) {
  hold(fault);
  retry_.no_later_than(timers_.now() + kRetryDelay);
}

// Something reads all of the process's memory. During a batch the place may be that of a victim
// which has just been freed, and the agent would take our zeros for it. The kernel lets us fill
// even what the agent's own userfaultfd watches.
void Faults::serve_staging(const Fault& fault) {
  if (evictor_.is_busy()) return hold(fault);
  const Status status = memory_.zero(half_at(fault.address)).status;
  if (status == Status::busy) hold_briefly(fault);
  if (status == Status::failed) status_.fail(kNoMemoryForPage);
}

// Filling the page proves that the address is still ours: a raw mremap has made a mapping longer.
void Faults::serve_unknown(const Fault& fault) {
  const Range half = half_at(fault.address);
  // A fork has left it protected. Only a child's doubts can hide that it is a page of a file.
  if (fault.protection && suspicion() != Suspicion::fork) {
    if (memory_.unprotect(half) == Status::busy) hold_briefly(fault);
    return;
  }
  const std::optional<bool> is_fresh =
      suspicion() == Suspicion::none ? true : is_anonymous_growth(half);
  if (!is_fresh) return hold_briefly(fault);
  if (!*is_fresh || space_.unconfirmed().find(fault.address) != nullptr) {
    const Status status = memory_.status_at(half);
    if (status == Status::busy) return hold_briefly(fault);
    if (status == Status::unmapped || status == Status::dead) return memory_.wake(half);
    if (*is_fresh) return status_.fail(kMayHaveSurvived);
    return status_.fail(suspicion() == Suspicion::file ? kGrewFile : kOvertookFork);
  }
  const auto filled = memory_.zero(half);
  if (filled.status == Status::busy) return hold_briefly(fault);
  if (filled.progress) listener_.unknown_memory(fault.address);
}

std::optional<bool> Faults::is_anonymous_growth(Range half) {
  const Area* below = space_.areas().below(half.start);
  if (suspicion() != Suspicion::file || below == nullptr || below->file) return false;
  return memory_.watches_as_one({below->range.end - kOsPageBytes, half.end});
}

void Faults::serve_absent(const Fault& fault, PageRef page, Charge charge) {
  const bool is_in_image = page.chunk->image && page.chunk->image->has(page.file_page());
  if (!space_.residency().may_grow()) return hold(fault);
  if (charge.pages() == 0 && !is_in_image) {
    const size_t pages =
        is_untouched(page) ? first_touches_.due(page.range(), quota_.longest_run()).pages : 1;
    charge = quota_.try_charge(pages);
    if (charge.pages() == 0) return wait_for_memory(fault, pages);
  }
  if (is_untouched(page)) return fill_with_zeros(fault, page, std::move(charge));
  const Miss miss = miss_of(fault, page);
  space_.slots().compression.missed_by(miss.thread);
  if (!is_exempt(fault) && predictors_.hold(miss)) return;
  predictors_.missed(miss, [&] {
    // One page that is wrongly taken for written would keep its whole chunk from being shared.
    const bool writable =
        !page.is_read_only() &&
        (fault.write || (!page.chunk->is_forked && write_habit_.expects_write(miss.origin)));
    loader_.load(page, is_in_image ? Charge() : charge.split_off_one(), Urgency::fault, writable,
                 fault.seen);
  });
}

void Faults::wait_for_memory(const Fault& fault, size_t pages) {
  if (is_exempt(fault)) {
    quota_.charge_unbidden(pages);
    return serve(fault, Charge(quota_, pages));
  }
  if (awaiting_memory_ == kMaxWaiting) return hold_briefly(fault);
  ++awaiting_memory_;
  awaits_memory();
  waiting_.insert(fault);
  const auto charged = [this, fault](Charge charge) {
    --awaiting_memory_;
    waiting_.erase(fault);
    serve(fault, std::move(charge));
  };
  quota_.charge(pages, lifetime_.guard(charged), true);
}

// The kernel reports a discard before it empties the memory, and does not say when it has. So only
// pages that we have filled whole count as resident: evicting another could save what is to vanish.
void Faults::fill_with_zeros(const Fault& fault, PageRef faulted, Charge charge) {
  Streaks::Due due{charge.pages(), first_touches_.due(faulted.range(), 1).down};
  Streaks::Run pages = Streaks::run_from(faulted, due, is_untouched);
  // The next mapping may be a reserve without access, from which no page could be evicted.
  while (due.pages > 1) {
    const std::optional<bool> is_one = memory_.watches_as_one(pages.range());
    if (!is_one) return hold_briefly(fault);
    if (*is_one) break;
    due.pages /= 2;
    pages = Streaks::run_from(faulted, due, is_untouched);
  }
  const auto has_guard = due.pages == 1 ? may_have_guard(faulted.range()) : false;
  if (!has_guard) return hold_briefly(fault);
  if (*has_guard) {
    needs_cut(faulted.origin() + kOsPageBytes);
    return hold(fault);
  }
  const Status status = fill_run(pages, faulted, charge);
  if (status == Status::busy) hold_briefly(fault);
  if (status == Status::unmapped) loader_.note_unmapped(faulted.range());
  if (!faulted->resident()) return;
  const Duration wait = timers_.now() - fault.seen;
  space_.waited += wait;
  status_.count([wait](PagingCounters& counters) { counters.local_waits += wait; });
  first_touches_.record(pages.range(), due.pages);
  if (due.pages == 1) fill_around(faulted);
}

// Zeros in a half without access could never leave. But a long reserve may be opened half by half,
// as malloc does for a thread, and its pages must stay whole. There both mappings are long.
std::optional<bool> Faults::may_have_guard(Range page) {
  constexpr size_t kBeyondGuard = 17 * kOsPageBytes;
  if (page.bytes() != kPageBytes) return false;
  const uintptr_t middle = page.start + kOsPageBytes;
  std::optional<bool> is_one = memory_.watches_as_one(page);
  if (is_one == false) {
    // A mapping that ends with its stripe goes on in the next.
    const auto is_long = [&, stripes = memory_.stripes()](Range side, uintptr_t half) {
      return memory_.watches_as_one(stripes.cover(half) ? side.within(stripes.stripe_of(half))
                                                        : side);
    };
    is_one = is_long({middle, middle + kBeyondGuard}, middle);
    if (is_one == true) is_one = is_long({middle - kBeyondGuard, middle}, page.start);
  }
  return is_one ? std::optional(!*is_one) : std::nullopt;
}

Status Faults::fill_run(Streaks::Run pages, PageRef faulted, Charge& charge) {
  const Range run = pages.range();
  const auto filled = memory_.zero(run);
  count_filled(run, faulted.origin(), filled, charge);
  if (filled.late) {
    loader_.after_stall([this, run, origin = faulted.origin(), result = filled.late,
                         kept = std::make_shared<Charge>(std::exchange(charge, {}))] {
      count_filled(run, origin, *result, *kept);
    });
  }
  return filled.status;
}

void Faults::count_filled(Range run, uintptr_t faulted, const ProcessMemory::Filled& filled,
                          Charge& charge) {
  if (filled.status == Status::failed) status_.fail(kNoMemoryForPage);
  if (!filled.progress) return;
  size_t pages = 0;
  for (PageRef page = space_.page_at(run.start); page && page.range().start < run.end;
       page = page.next(), ++pages) {
    const uint64_t halves = page.range().bytes() == kPageBytes ? 3 : 1;
    const size_t half = (page.range().start - run.start) / kOsPageBytes;
    const uint64_t new_halves = filled.halves >> half & halves;
    if (new_halves != 0) page->incomplete = true;
    if (new_halves != halves &&
        (filled.status != Status::done || page->touched || !fresh_mappings_.have(page.range()))) {
      continue;
    }
    const bool demanded = page.origin() == faulted;
    space_.residency().arrive(
        page, State::dirty,
        demanded ? Residency::Arrival::demanded : Residency::Arrival::prefetched, charge);
  }
  status_.count([&](PagingCounters& counters) { counters.local += pages; });
}

// While the node has room, a table that is being filled in no order gets a run for each fault.
void Faults::fill_around(PageRef faulted) {
  if (quota_.spare() < quota_.limit() / 8 || space_.residency().parked()) return;
  Chunk& chunk = *faulted.chunk;
  const auto touched =
      std::ranges::count_if(chunk.pages, [](const Page& page) { return page.touched; });
  const size_t start = round_down(faulted.index, kRunPages);
  const uintptr_t origin = PageRef{&chunk, start}.origin();
  const Range around = chunk.range.within({origin, origin + kRunPages * kPageBytes});
  if (touched < kScatteredTouches || memory_.watches_as_one(around) != true) return;
  for (PageRef page{&chunk, start}; page && page.index < start + kRunPages; page = page.next()) {
    if (!is_untouched(page)) continue;
    const Streaks::Run run =
        Streaks::run_from(page, {start + kRunPages - page.index}, is_untouched);
    Charge charge = quota_.try_charge(run.last.index - run.first.index + 1);
    if (charge.pages() == 0 || fill_run(run, faulted, charge) != Status::done) return;
    page = run.last;
  }
}

void Faults::make_writable(const Fault& fault, PageRef faulted) {
  const Streaks::Due due = first_writes_.due(faulted.range(), quota_.longest_run());
  space_.residency().touch(faulted);
  write_habit_.wrote(faulted.origin());
  // Two neighbours in a row may be chance, and a wrong guess costs a write to the disk.
  const Streaks::Run pages =
      Streaks::run_from(faulted, due.pages > 2 ? due : Streaks::Due{},
                        [](PageRef page) { return page->state == State::clean && !page->leaving; });
  for (PageRef page = pages.first; page && page.index <= pages.last.index; page = page.next()) {
    space_.make_dirty(page);
  }
  const Range run = pages.range();
  if (memory_.unprotect(run) == Status::busy) return hold_briefly(fault);
  first_writes_.record(run, due.pages);
  status_.count([](PagingCounters& counters) { ++counters.write_faults; });
}

// The page counts as resident. Either the fault is stale, or the process has dropped the page.
void Faults::serve_surprise(const Fault& fault, PageRef page) {
  if (const auto& image = page.chunk->image) {
    if (!image->has(page.file_page())) {
      space_.residency().leave(page);
    } else {
      const auto mapped = memory_.map_image(page.range());
      if (mapped.status == Status::busy) return hold_briefly(fault);
      image->keep_while(page.file_page(), mapped.late);
    }
    return memory_.wake(page.range());
  }
  if (page.chunk->file) {
    if (page->surprised() == kSurprisesToBelieve) space_.residency().leave(page);
    return memory_.wake(page.range());
  }
  const auto filled = memory_.zero(half_at(fault.address));
  if (filled.status == Status::busy) hold_briefly(fault);
  if (filled.status == Status::failed) status_.fail(kNoMemoryForPage);
  if (filled.progress || filled.late) space_.make_dirty(page);
}

}  // namespace pagelend::pager
