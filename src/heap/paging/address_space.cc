#include "heap/paging/address_space.h"

#include "heap/paging/chunk_content.h"
#include "heap/shards/offers.h"

namespace pagelend::pager {
namespace {

using State = Page::State;
using Source = Page::Source;

constexpr size_t kMaxAreas = 262144;
/// Releasing the slots of a shorter one takes under a millisecond.
constexpr size_t kLongRange = size_t{4} << 20U;
constexpr size_t kSliceAreas = 512;
constexpr size_t kBytesAnArea = 4 * sizeof(Area);

}  // namespace

AddressSpace::AddressSpace(Slicer& slicer, Quota& quota, FixedPages& parked,
                           TableBudget::Account& tables, Slots& slots, JobStatus& status)
    : tables_(tables),
      slots_(slots),
      status_(status),
      table_(table_bytes_, record_.id()),
      residency_(slicer, quota, parked, tables.budget(), status, table_) {}

AddressSpace::~AddressSpace() { unmap(job::kEverywhere); }

PageRef AddressSpace::page_at(uintptr_t address) {
  if (const PageRef page = table_.find(address)) {
    // Its chunk may just have been unfolded.
    has_room();
    return page;
  }
  const Area* area = areas_.find(address);
  if (area == nullptr || !has_room()) return {};
  const bool halfway = slots_.reads != nullptr && slots_.reads->starts_pages_halfway(address);
  const size_t shift = halfway ? kOsPageBytes : 0;
  const uintptr_t origin = round_down(address + shift, kPageBytes) - shift;
  return table_.create(
      is_sparse(*area, address) ? area->within({origin, origin + kPageBytes}) : *area, address,
      shift);
}

// A chunk of one page takes an eighth of a whole one's bytes. A few of them make dense memory
// dearer, so they are only for areas that could never be tracked whole.
bool AddressSpace::is_sparse(const Area& area, uintptr_t address) {
  constexpr size_t kMostLonePages = 3;
  constexpr size_t kBytesOfSparsePage = 8 * sizeof(Page);
  const size_t limit = tables_.budget().user_limit();
  const uintptr_t start = round_down(address, Chunk::kMaxBytes);
  return !area.file && area.range.bytes() / kPageBytes * sizeof(Page) > limit &&
         table_bytes_ > std::max(limit / 16, status_.touched_pages() * kBytesOfSparsePage) &&
         table_.overlapping_as_they_are({start, start + Chunk::kMaxBytes}).size() < kMostLonePages;
}

Stored AddressSpace::stored(PageRef page) {
  if (page->source == Source::scratch) return slots_.stored(page->slot);
  return {page.chunk->file->pages(), page.file_page()};
}

void AddressSpace::make_dirty(PageRef page) {
  page->state = State::dirty;
  kept::in_order();
  unshare_chunk(*page.chunk);
  page.chunk->is_forked = false;
  const bool had_slot = page->source == Source::scratch;
  if (had_slot && slots_.follow_changes(page->slot)) return;
  page->source = Source::zeros;
  if (had_slot) slots_.release(page->slot);
}

// No half of an image's page is the process's own.
void AddressSpace::mark_incomplete(PageRef page) {
  if (page.chunk->image) return;
  take_offers_back(page.range());
  page->incomplete = true;
  incomplete_.insert(page.key());
}

Range AddressSpace::first_slice(Range range) const {
  return areas_.first_part(table_.first_part(range, kSliceChunks), kSliceAreas);
}

Range AddressSpace::first_slice_of_pages(Range range) const {
  const Range slice = first_slice(range);
  size_t left = kSliceChunks * Chunk::kMaxBytes;
  for (const Area& area : areas_.within(slice)) {
    if (!area.file) continue;
    if (area.range.bytes() >= left) return {slice.start, area.range.start + left};
    left -= area.range.bytes();
  }
  return slice;
}

void AddressSpace::map(const Area& area) {
  clear_and_erase(area.range);
  if (has_room()) put(area);
  forget_unconfirmed(area.range);
}

void AddressSpace::mark_unconfirmed(Range range) {
  unconfirmed_.put({.range = range, .is_unconfirmed = true});
  kept_unconfirmed_.follow(unconfirmed_, range);
}

void AddressSpace::forget_unconfirmed(Range range) {
  if (unconfirmed_.within(range).empty()) return;
  unconfirmed_.erase(range);
  kept_unconfirmed_.follow(unconfirmed_, range);
}

void AddressSpace::unmap(Range range) {
  clear_and_erase(range, range);
  areas_.erase(range);
  kept_areas_.follow(areas_, range);
  count_tables();
}

void AddressSpace::changing(Range range) {
  take_offers_back(range);
  if (residency_.observer != nullptr) residency_.observer->changing(range);
}

void AddressSpace::take_offers_back(Range range) {
  if (offers != nullptr && !offers->take_back(range))
    status_.fail("its mappings changed while a page was being installed there");
}

void AddressSpace::put(Area area) {
  const Range range = area.range;
  areas_.put(std::move(area));
  kept_areas_.follow(areas_, range);
}

void AddressSpace::move(Range from, uintptr_t to, const std::function<void()>& begin) {
  unmap({to, to + from.bytes()});
  forget_unconfirmed({to, to + from.bytes()});
  for (const Area& mark : unconfirmed_.within(from))
    mark_unconfirmed({mark.range.start - from.start + to, mark.range.end - from.start + to});
  changing(from);
  for (Area area : areas_.within(from)) {
    area.range = {area.range.start - from.start + to, area.range.end - from.start + to};
    put(std::move(area));
  }
  split_at(from.start);
  split_at(from.end);
  begin();
  for (Chunk* chunk : table_.overlapping(from)) {
    table_.move(*chunk, chunk->range.start - from.start + to);
  }
  if (residency_.presence != nullptr) residency_.presence->review(from);
  if (residency_.presence != nullptr) residency_.presence->review({to, to + from.bytes()});
  has_room();
}

// Allocators discard the same chunks again and again, so these are split only to keep half a page.
void AddressSpace::discard(Range range) {
  forget_unconfirmed(range);
  changing(range);
  for (const uintptr_t edge : {range.start, range.end}) {
    const PageRef page = table_.find(edge);
    if (page && page.range().start != edge &&
        (page->touched || page->incomplete || page->state != State::absent)) {
      split_at(edge);
    }
  }
  for (Chunk* chunk : table_.overlapping(range)) {
    // Only the agent knows whether another thread may get the same stack.
    if (chunk->range.within(range).bytes() == chunk->range.bytes() &&
        std::ranges::none_of(chunk->pages, [](Page page) { return page.pinned; })) {
      clear_and_erase(chunk->range, range);
      continue;
    }
    for (PageRef page{chunk}; page; page = page.next()) {
      if (page.range().overlaps(range)) clear(page);
    }
  }
  if (residency_.presence != nullptr) residency_.presence->review(range);
  count_tables();
}

void AddressSpace::set_fork_advice(Range range, int advice) {
  for (Area area : areas_.within(range)) {
    const bool omits = advice == MADV_DONTFORK || advice == MADV_DOFORK;
    const bool given = advice == MADV_DONTFORK || advice == MADV_WIPEONFORK;
    bool& flag = omits ? area.omitted_on_fork : area.wiped_on_fork;
    if (std::exchange(flag, given) != given && has_room()) put(std::move(area));
  }
}

void AddressSpace::copy_from(AddressSpace& parent, Range slice) {
  residency_.park();
  if (parent.residency_.observer != nullptr) parent.residency_.observer->changing(slice);
  for (const Area& mark : parent.unconfirmed_.within(slice)) mark_unconfirmed(mark.range);
  for (const Area& area : parent.areas_.within(slice)) {
    if (!has_room()) return;
    const Area& whole = *parent.areas_.find(area.range.start);
    if (whole.range.start == area.range.start) put(whole);
    for (Chunk* model : parent.table_.overlapping_as_they_are(area.range)) {
      if (!has_room()) return;
      const bool was_folded = model->is_folded();
      model->is_forked = true;
      Chunk& chunk = table_.copy(parent.table_.unfold(*model), model->range.within(area.range));
      for (PageRef page{&chunk}; page; page = page.next()) {
        take_over(page);
        if (page->state == State::dirty) count_forked(page);
      }
      share_chunk(parent, *model, chunk);
      model->forked_pages = chunk.forked_pages;
      table_.fold(chunk);
      if (was_folded) parent.table_.fold(*model);
    }
  }
  if (among_twins_ && !parent.among_twins_) parent.among_twins_ = slots_.twins().join();
}

void AddressSpace::share_chunk(AddressSpace& parent, const Chunk& model, const Chunk& copy) {
  if (copy.range != model.range) return;
  std::shared_ptr<ptrdiff_t>& pages = parent.shared_chunks_[model.id];
  if (pages.use_count() < 2) {
    pages = std::make_shared<ptrdiff_t>(
        std::ranges::count_if(copy.pages, [](Page page) { return page.touched; }));
  }
  shared_chunks_[copy.id] = pages;
  status_.add_distinct(-*pages);
}

void AddressSpace::unshare_chunk(const Chunk& chunk) {
  if (!chunk.is_forked) return;
  const auto shared = shared_chunks_.extract(chunk.id);
  if (shared && shared.mapped().use_count() > 1) status_.add_distinct(*shared.mapped());
}

void AddressSpace::count_forked(PageRef page) {
  page.chunk->is_forked = true;
  if (page.chunk->forked_pages < Chunk::kMaxPages) ++page.chunk->forked_pages;
  if (!among_twins_) among_twins_ = slots_.twins().join();
}

bool AddressSpace::has_scratch_pages() {
  return std::ranges::any_of(table_.overlapping(job::kEverywhere), [](const Chunk* chunk) {
    return std::ranges::any_of(chunk->pages,
                               [](Page page) { return page.source == Source::scratch; });
  });
}

// The pages from `address` on get new keys, so they are counted anew. They leave before they
// arrive, or they would be charged twice meanwhile, and keep their slots until then.
void AddressSpace::split_at(uintptr_t address) {
  const PageRef first = table_.find(address);
  if (!first || first.chunk->range.start == address) return;
  take_offers_back({address, first.chunk->range.end});
  const auto backup = table_.back_up(*first.chunk);
  Chunk& rest = table_.copy(*first.chunk, {address, first.chunk->range.end});
  const PageRef replaced = first.origin() == address ? first : first.next();
  size_t halves =
      residency_.unpaid_halves() + (first.origin() != address && first->resident() ? 1 : 0);
  for (PageRef page = replaced; page; page = page.next()) {
    if (page->resident()) residency_.leave(page);
  }
  halves -= residency_.unpaid_halves();
  for (PageRef page{&rest}; page; page = page.next()) {
    const bool is_half = halves > 0 && page->resident();
    halves -= is_half ? 1 : 0;
    take_over(page, is_half ? &Residency::adopt_half : &Residency::adopt);
  }
  residency_.charge_halves();
  for (PageRef page = replaced; page; page = page.next()) clear(page);
  table_.cut(*first.chunk, address);
  has_room();
}

// Makes a copied entry a page in its own right.
void AddressSpace::take_over(PageRef page, Adopt adopt) {
  const Page model = *page;
  *page = Page{
      .slot = model.slot, .source = model.source, .touched = model.touched, .pinned = model.pinned};
  if (model.touched) residency_.add_touched(1);
  if (model.source == Source::scratch) slots_.retain(model.slot);
  if (model.resident()) return (residency_.*adopt)(page, model.state);
  if (model.incomplete) mark_incomplete(page);
}

void AddressSpace::clear(PageRef page, Range all) {
  unshare_chunk(*page.chunk);
  if (page->resident()) residency_.leave(page);
  if (page->touched) residency_.add_touched(-1);
  const Page before = *page;
  *page = Page{.source = page.chunk->file ? Source::file : Source::zeros, .pinned = before.pinned};
  if (before.source != Source::scratch) return;
  all.bytes() < kLongRange ? slots_.release(before.slot) : slots_.release_later(before.slot);
}

void AddressSpace::clear_and_erase(Range range, Range all) {
  changing(range);
  split_at(range.start);
  split_at(range.end);
  for (Chunk* chunk : table_.overlapping(range)) {
    for (PageRef page{chunk}; page; page = page.next()) clear(page, all);
    table_.erase(*chunk);
  }
  if (residency_.presence != nullptr) residency_.presence->review(range);
}

void AddressSpace::count_tables() {
  const size_t bytes = table_bytes_ + (areas_.size() + unconfirmed_.size()) * kBytesAnArea;
  tables_.add(bytes - std::exchange(counted_bytes_, bytes));
}

bool AddressSpace::has_room() {
  count_tables();
  if (areas_.size() < kMaxAreas) return tables_.make_room();
  status_.fail("one of its processes has more mappings than the node can track");
  return false;
}

}  // namespace pagelend::pager
