#include "files/imports/imported_slots.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxImports = Aliases::kMostSets;
/// So many readers divide the loading finely enough that it hardly delays their own writes.
constexpr size_t kManyReaders = 8;
/// A page takes a slow disk 40 µs, so half of this means that the disk has time to spare.
constexpr Duration kWriteTime = 80us;
constexpr Duration kMaxWriteLead = 100ms;
constexpr Duration kBetweenLooks = 50ms;
constexpr Duration kMaxPause = 15s;
/// After these, the job's own disk is asked.
constexpr Duration kMaxFaultWait = 35ms;
constexpr Duration kMaxWait = 500ms;
constexpr Duration kBetweenSweeps = 10ms;
constexpr PageIndex kAliasesAtOnce = 128;

uint64_t first_ticket(PageIndex slot) { return uint64_t{slot} << 32U; }

}  // namespace

ImportedSlots::ImportedSlots(Timers& timers, Memory& memory, TableBudget::Account& tables,
                             std::unique_ptr<PrivateSet> behind)
    : timers_(timers), memory_(memory), tables_(tables), behind_(std::move(behind)) {}

ImportedSlots::~ImportedSlots() {
  sources_.clear();
  memory_.release(charged_);
  tables_.remove(table_bytes_);
}

std::optional<uint8_t> ImportedSlots::add(std::unique_ptr<Import> import) {
  if (sources_.size() == kMaxImports) {
    // No slot depends on a file before it is known to be an index. Indexes are the larger files.
    const auto worth = [](const Source& source) -> uint64_t {
      if (source.import->pages() != nullptr) return UINT64_MAX;
      return source.import->is_lost() ? 0 : source.import->file().bytes();
    };
    const auto least = std::ranges::min_element(sources_, {}, worth);
    if (least->import->pages() != nullptr) return std::nullopt;
    *least = {std::move(import)};
    return static_cast<uint8_t>(least - sources_.begin());
  }
  if (!sketcher_) sketcher_ = std::make_unique<Sketcher>();
  sources_.push_back({std::move(import)});
  return static_cast<uint8_t>(sources_.size() - 1);
}

ImportedSlots::Entry* ImportedSlots::find(PageIndex slot, State state) const {
  Entry* entry = entries_.find(slot);
  return entry != nullptr && entry->state == state ? entry : nullptr;
}

void ImportedSlots::suggest(PageIndex slot, Bytes bytes, uint8_t import, PageIndex page) {
  Source& source = sources_[import];
  if ((source.import->is_lost() && source.import->pages() == nullptr) ||
      !tables_.has_plenty_for(sizeof(SparseArray<Entry>::Chunk))) {
    return;
  }
  entries_[slot] = {(*sketcher_)(bytes).mac, page, import, State::suggested};
  source.fresh.push_back(slot);
  const Time now = timers_.now();
  writes_until_ = std::clamp(writes_until_, now, now + kMaxWriteLead) + kWriteTime;
  check_some_.no_later_than(now + 1ms);
}

void ImportedSlots::count_tables() {
  size_t bytes = entries_.chunks() * sizeof(SparseArray<Entry>::Chunk) + line_checks_.bytes();
  if (aliases_) bytes += aliases_->bytes();
  for (const Source& source : sources_) {
    bytes += (source.fresh.size() + source.missed.size()) * sizeof(PageIndex);
    if (source.is_used) bytes += shared_table_bytes(source.import->file().bytes());
  }
  tables_.add(bytes - std::exchange(table_bytes_, bytes));
}

// An index's only reader has nothing to gain, and would pay with its disk and its link. A guess
// keeps the number of readers up to date.
void ImportedSlots::check_some() {
  count_tables();
  for (Source& source : sources_) {
    Import& import = *source.import;
    PageSet* pages = import.pages();
    if (import.is_lost()) source.missed.clear();
    if (import.is_lost() && pages == nullptr) source.fresh.clear();
    if (source.fresh.empty() && source.missed.empty()) continue;
    check_some_.no_later_than(timers_.now() + kBetweenLooks);
    if (pages == nullptr) {
      import.keep_open();
    } else if (!source.is_used && pages->readers() < 2) {
      pages->fetch(0, Urgency::guess, [](const Fetched&) {});
    } else {
      check(source.fresh, Urgency::guess);
      const bool is_writing = writes_until_ > timers_.now() + kMaxWriteLead / 2;
      if (!source.missed.empty() && timers_.now() >= source.paused_until &&
          (!is_writing || pages->readers() >= kManyReaders) && import.keep_open()) {
        check(source.missed, Urgency::ahead);
      }
    }
  }
}

void ImportedSlots::check(std::deque<PageIndex>& slots, Urgency urgency) {
  const size_t most = std::clamp<size_t>(memory_.limit() / 64, kRunPages, 512);
  while (!slots.empty() && checking_ + kRunPages <= most) {
    const auto end = slots.begin() + std::min<ptrdiff_t>(std::ssize(slots), kRunPages);
    const std::vector<PageIndex> some(slots.begin(), end);
    slots.erase(slots.begin(), end);
    checking_ += some.size();
    auto charged = lifetime_.guard([this, some, urgency](size_t* unused) {
      charged_ += std::exchange(*unused, 0);
      for (const PageIndex slot : some) ask_for(slot, urgency);
    });
    memory_.charge(some.size(), [&memory = memory_, unused = some.size(), charged]() mutable {
      charged(&unused);
      if (unused > 0) memory.release(unused);
    });
    // A guess may be answered at once, and the loop has other work.
    if (checking_ == 0) return;
  }
}

void ImportedSlots::ask_for(PageIndex slot, Urgency urgency) {
  const Entry* entry = find(slot, State::suggested);
  if (entry == nullptr || import(entry->import).pages() == nullptr) return end_check();
  pages_of(*entry).fetch(entry->page, urgency,
                         std::bind_front(&ImportedSlots::checked, this, slot, *entry, urgency));
}

void ImportedSlots::end_check() {
  --checking_;
  --charged_;
  memory_.release(1);
  check_some_.no_later_than(timers_.now() + 100us);
}

// The slot may have other content by now.
void ImportedSlots::checked(PageIndex slot, const Entry& asked, Urgency urgency,
                            const Fetched& fetched) {
  end_check();
  Entry* entry = find(slot, State::suggested);
  if (entry == nullptr || entry->import != asked.import || entry->page != asked.page) return;
  Source& source = sources_[entry->import];
  if (!fetched.bytes.empty() && (*sketcher_)(fetched.bytes).mac != entry->mac) {
    *entry = {};
    return;
  }
  // No node holds it, and so the job's own copy is still needed.
  if (fetched.bytes.empty() || fetched.outcome == Outcome::disk) {
    if (urgency != Urgency::guess && timers_.now() >= source.paused_until) {
      source.pause = std::clamp(2 * source.pause, kBetweenLooks, kMaxPause);
      source.paused_until = timers_.now() + source.pause;
    }
    return source.missed.push_back(slot);
  }
  entry->state = State::shared;
  entry->has_line_checks = source.serves_lines && source.import->may_change_unseen() &&
                           tables_.has_plenty_for(LineChecks::kChunkBytes);
  if (entry->has_line_checks) line_checks_.record(slot, fetched.bytes);
  source.pause = {};
  if (!std::exchange(source.is_used, true)) on_first_use(entry->import);
  behind_->forget(slot);
  add_alias(slot);
}

void ImportedSlots::add_alias(PageIndex slot) {
  const Entry* entry = locators_ ? find(slot, State::shared) : nullptr;
  std::shared_ptr<Locators> set = entry != nullptr ? pages_of(*entry).locators() : nullptr;
  if (!set || !tables_.has_plenty_for(sizeof(SparseArray<Entry>::Chunk))) return;
  if (!aliases_) locators_->fall_back_on(aliases_ = std::make_shared<Aliases>(*sketcher_));
  aliases_->add(slot, entry->mac, entry->import, std::move(set), entry->page);
}

void ImportedSlots::fetched_by_shards(std::span<const ShardFetch> fetches) {
  if (!aliases_) return behind_->fetched_by_shards(fetches);
  std::map<PageSet*, std::vector<ShardFetch>> by_set;
  for (ShardFetch fetch : fetches) {
    PageSet* set = behind_.get();
    if (std::exchange(fetch.is_of_alias, false)) {
      const Entry* entry = find(fetch.index, State::shared);
      if (entry == nullptr) continue;
      set = &pages_of(*entry);
      fetch.index = entry->page;
    }
    by_set[set].push_back(fetch);
  }
  for (const auto& [set, some] : by_set) set->fetched_by_shards(some);
}

void ImportedSlots::fetch(PageIndex slot, Urgency urgency, FetchDone done) {
  const Entry* entry = entries_.find(slot);
  if (entry == nullptr || entry->state == State::own)
    return behind_->fetch(slot, urgency, std::move(done));
  if (entry->state == State::suggested) {
    return behind_->fetch(slot, urgency, [this, slot, done = std::move(done)](const Fetched& got) {
      const bool has_moved =
          got.outcome == Outcome::superseded && find(slot, State::shared) != nullptr;
      has_moved ? fetch(slot, Urgency::fault, done) : done(got);
    });
  }
  // It and its neighbours were shared before the job had any use for shards.
  if (locators_ && !(aliases_ && aliases_->has(slot))) {
    const PageIndex first = slot - slot % kAliasesAtOnce;
    for (PageIndex each = first; each < first + kAliasesAtOnce; ++each) add_alias(each);
    count_tables();
  }
  const uint64_t ticket = first_ticket(slot) + ++fetches_;
  waiters_.emplace(ticket, Waiter{slot, urgency, timers_.now(), std::move(done)});
  if (!end_long_waits_.running()) end_long_waits_.start_in(kBetweenSweeps);
  pages_of(*entry).fetch(entry->page, urgency,
                         [this, ticket](const Fetched& got) { arrived(ticket, got); });
}

void ImportedSlots::arrived(uint64_t ticket, const Fetched& fetched) {
  auto found = waiters_.extract(ticket);
  if (!found) return;
  Waiter& waiter = found.mapped();
  // An index without a seal may have been loaded again since the comparison, with other bytes.
  const bool is_right =
      !fetched.bytes.empty() && (*sketcher_)(fetched.bytes).mac == entries_[waiter.slot].mac;
  if (is_right || fetched.outcome == Outcome::skipped) return waiter.done(fetched);
  // Its run is lost with it, and the job's own set loads neighbours together.
  const PageIndex first = waiter.slot - waiter.slot % kRunPages;
  for (PageIndex slot = first; slot < first + kRunPages; ++slot) take_back(slot);
  fetch(waiter.slot, waiter.urgency, std::move(waiter.done));
}

void ImportedSlots::take_back(PageIndex slot) {
  Entry* entry = find(slot, State::shared);
  if (entry == nullptr) return;
  entry->state = State::suggested;
  if (aliases_) aliases_->remove(slot);
  if (entry->is_written) behind_->on_disk(slot, 1);
  sources_[entry->import].missed.push_back(slot);
  check_some_.no_later_than(timers_.now() + kBetweenLooks);
}

void ImportedSlots::end_long_waits() {
  std::vector<uint64_t> overdue;
  for (const auto& [ticket, waiter] : waiters_) {
    const Duration most = waiter.urgency == Urgency::fault ? kMaxFaultWait : kMaxWait;
    if (timers_.now() - waiter.since >= most) overdue.push_back(ticket);
  }
  for (const uint64_t ticket : overdue) arrived(ticket, {});
  if (!waiters_.empty()) end_long_waits_.start_in(kBetweenSweeps);
}

void ImportedSlots::hurry(PageIndex slot) {
  behind_->hurry(slot);
  const auto found = waiters_.lower_bound(first_ticket(slot));
  if (found == waiters_.end() || found->second.slot != slot) return;
  if (std::exchange(found->second.urgency, Urgency::fault) != Urgency::fault)
    found->second.since = timers_.now();
  if (const Entry* entry = find(slot, State::shared)) pages_of(*entry).hurry(entry->page);
}

void ImportedSlots::fetch_lines(std::span<LineRequest> requests,
                                const std::shared_ptr<LineReceiver>& receiver) {
  for (size_t number = 0; number < sources_.size(); ++number) {
    if (!sources_[number].is_used) continue;
    for (const LineRequest& request : requests) __builtin_prefetch(entries_.find(request.page));
    const std::span<LineRequest> rest =
        std::ranges::partition(requests, [&](const LineRequest& each) {
          const Entry* entry = find(each.page, State::shared);
          return entry != nullptr && entry->import == number;
        });
    const std::span shared(std::exchange(requests, rest).data(), rest.data());
    if (!shared.empty()) fetch_shared_lines(import(number), shared, receiver);
  }
  behind_->fetch_lines(requests, receiver);
}

void ImportedSlots::fetch_shared_lines(const Import& import, std::span<LineRequest> requests,
                                       std::shared_ptr<LineReceiver> receiver) {
  if (import.may_change_unseen()) {
    const std::span<LineRequest> unchecked = std::ranges::partition(
        requests, [&](const LineRequest& each) { return entries_[each.page].has_line_checks; });
    receiver->refuse(unchecked);
    requests = requests.first(requests.size() - unchecked.size());
    receiver = line_checks_.divert(requests, std::move(receiver));
  }
  for (LineRequest& request : requests) request.page = entries_[request.page].page;
  import.pages()->fetch_lines(requests, receiver);
}

bool ImportedSlots::wants_bytes(PageIndex slot) {
  return find(slot, State::shared) == nullptr && behind_->wants_bytes(slot);
}

void ImportedSlots::evicted(PageIndex slot, Frame frame, Age age) {
  Entry* entry = entries_.find(slot);
  if (entry != nullptr) entry->is_written = true;
  if (entry == nullptr || entry->state != State::shared)
    behind_->evicted(slot, std::move(frame), age);
}

void ImportedSlots::forget(PageIndex slot) {
  if (Entry* entry = entries_.find(slot)) *entry = {};
  if (aliases_) aliases_->remove(slot);
  behind_->forget(slot);
  for (;;) {
    const auto found = waiters_.lower_bound(first_ticket(slot));
    if (found == waiters_.end() || found->second.slot != slot) return;
    waiters_.extract(found).mapped().done({.outcome = Outcome::superseded});
  }
}

}  // namespace pagelend::pager
