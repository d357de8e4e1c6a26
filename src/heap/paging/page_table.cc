#include "heap/paging/page_table.h"

#include "core/base/check.h"

namespace pagelend::pager {
namespace {

/// The slot and the flags.
constexpr size_t kKeptBytesOfEntry = sizeof(Page) - sizeof(PageUse);
static_assert(kKeptBytesOfEntry == 5);

size_t pages_between(uintptr_t origin, uintptr_t end) {
  return round_up(end - origin, kPageBytes) / kPageBytes;
}

size_t bytes_of(const Chunk& chunk) { return 2 * sizeof(Chunk) + chunk.record.tail().size(); }

/// The part of `model` in `range`, without its pages. `skipped` is set to those before it.
Chunk part_of(const Chunk& model, Range range, size_t& skipped) {
  skipped = (range.start - model.origin) / kPageBytes;
  return {.range = range,
          .origin = model.origin + skipped * kPageBytes,
          .file = model.file,
          .image = model.image,
          .file_page = static_cast<PageIndex>(model.file_page + skipped),
          .is_forked = model.is_forked};
}

void expect(const Chunk* chunk) {
  if (chunk == nullptr) return;
  __builtin_prefetch(&chunk->id);
  __builtin_prefetch(&chunk->image);
}

}  // namespace

std::vector<Page> pages_of(Bytes entries, size_t entry_bytes) {
  std::vector<Page> pages(entries.size() / entry_bytes);
  for (Page& page : pages) {
    std::ranges::copy(entries.first(entry_bytes).last(kKeptBytesOfEntry),
                      reinterpret_cast<std::byte*>(&page) + sizeof(PageUse));
    entries = entries.subspan(entry_bytes);
  }
  return pages;
}

Chunk* PageTable::chunk_at(uintptr_t address) {
  for (const uintptr_t start : {address, address - Chunk::kMaxBytes}) {
    Chunk* chunk = shortcut_at(start);
    if (chunk != nullptr && chunk->range.contains(address)) return chunk;
  }
  const auto after = chunks_.upper_bound(address);
  if (after == chunks_.begin()) return nullptr;
  Chunk& chunk = std::prev(after)->second;
  if (!chunk.range.contains(address)) return nullptr;
  return shortcut_at(chunk.range.start) = &chunk;
}

PageRef PageTable::find(uintptr_t address) {
  Chunk* chunk = chunk_at(address);
  if (chunk == nullptr) return {};
  return {&unfold(*chunk), (address - chunk->origin) / kPageBytes};
}

PageRef PageTable::find_unfolded(uintptr_t address) {
  Chunk* chunk = chunk_at(address);
  if (chunk == nullptr || chunk->is_folded()) return {};
  return {chunk, (address - chunk->origin) / kPageBytes};
}

PageRef PageTable::at_key(uint64_t key) {
  if (last_by_id_ == nullptr || last_by_id_->id != key / Chunk::kMaxPages) {
    const auto found = by_id_.find(key / Chunk::kMaxPages);
    if (found == by_id_.end()) return {};
    last_by_id_ = found->second;
  }
  const size_t index = key % Chunk::kMaxPages;
  return index < last_by_id_->pages.size() ? PageRef{last_by_id_, index} : PageRef{};
}

void PageTable::expect_addresses(std::span<const uint64_t> addresses) {
  for (const uint64_t address : addresses) expect(shortcut_at(address));
  for (const uint64_t address : addresses) {
    const PageRef page = find_unfolded(address);
    if (!page) continue;
    // Its state may lie in the next line.
    __builtin_prefetch(&*page);
    __builtin_prefetch(reinterpret_cast<const std::byte*>(&*page + 1) - 1);
  }
}

std::vector<Chunk*> PageTable::overlapping(Range range) {
  std::vector<Chunk*> chunks = overlapping_as_they_are(range);
  for (Chunk* chunk : chunks) unfold(*chunk);
  return chunks;
}

std::vector<Chunk*> PageTable::overlapping_as_they_are(Range range) {
  std::vector<Chunk*> chunks;
  auto at = chunks_.upper_bound(range.start);
  if (at != chunks_.begin()) --at;
  for (; at != chunks_.end() && at->first < range.end; ++at) {
    if (at->second.range.overlaps(range)) chunks.push_back(&at->second);
  }
  return chunks;
}

Range PageTable::first_part(Range range, size_t chunks) const {
  auto at = chunks_.upper_bound(range.start);
  for (; at != chunks_.end() && at->first < range.end; ++at) {
    if (--chunks == 0) return {range.start, at->first};
  }
  return range;
}

Chunk* PageTable::following(uintptr_t address) {
  if (chunks_.empty()) return nullptr;
  auto found = chunks_.upper_bound(address);
  if (found != chunks_.begin() && std::prev(found)->second.range.contains(address)) --found;
  return &(found != chunks_.end() ? found : chunks_.begin())->second;
}

// A file's pages are aligned in the file, and anonymous ones in the address space.
PageRef PageTable::create(const Area& area, uintptr_t address, size_t shift) {
  const uint64_t position =
      area.file ? area.offset + (address - area.range.start) : address + shift;
  const uintptr_t before = position % Chunk::kMaxBytes;
  const Chunk whole{.origin = address - before,
                    .file = area.file,
                    .image = area.image,
                    .file_page = static_cast<PageIndex>((position - before) / kPageBytes)};
  Range range = area.range.within(
      {address - std::min(before, address), address + (Chunk::kMaxBytes - before)});
  const auto next = chunks_.upper_bound(address);
  if (next != chunks_.end()) range.end = std::min(range.end, next->first);
  if (next != chunks_.begin())
    range.start = std::max(range.start, std::prev(next)->second.range.end);

  size_t skipped = 0;
  Chunk chunk = part_of(whole, range, skipped);
  std::vector<Page> pages(pages_between(chunk.origin, range.end),
                          Page{.source = area.file ? Page::Source::file : Page::Source::zeros});
  chunk.pages = pages;
  insert(std::move(chunk));
  return find(address);
}

Chunk& PageTable::copy(const Chunk& model, Range range) {
  size_t skipped = 0;
  Chunk chunk = part_of(model, range, skipped);
  chunk.pages = model.pages.subspan(skipped, pages_between(chunk.origin, range.end));
  return insert(std::move(chunk));
}

void PageTable::cut(Chunk& chunk, uintptr_t address) {
  bytes_ -= bytes_of(chunk);
  chunk.range.end = address;
  chunk.pages = chunk.pages.first(pages_between(chunk.origin, address));
  store(chunk);
  bytes_ += bytes_of(chunk);
}

void PageTable::move(Chunk& chunk, uintptr_t start) {
  shortcut_at(chunk.range.start) = nullptr;
  auto node = chunks_.extract(chunk.range.start);
  node.key() = start;
  const uintptr_t distance = start - chunk.range.start;
  chunk.record->origin = chunk.origin += distance;
  chunk.range = {start, chunk.range.end + distance};
  PL_CHECK(chunks_.insert(std::move(node)).inserted);
}

void PageTable::erase(Chunk& chunk) {
  bytes_ -= bytes_of(chunk);
  by_id_.erase(chunk.id);
  last_by_id_ = nullptr;
  shortcut_at(chunk.range.start) = nullptr;
  chunks_.erase(chunks_.find(chunk.range.start));
}

// The pages have no history in this process, so they lose nothing with their PageUse.
void PageTable::fold(Chunk& chunk) {
  std::vector<std::byte> entries;
  entries.reserve(chunk.pages.size() * kKeptBytesOfEntry);
  for (const Page& page : chunk.pages) {
    if (page.state != Page::State::absent || page.incomplete) return;
    const Bytes kept = std::as_bytes(std::span(&page, 1)).last(kKeptBytesOfEntry);
    entries.insert(entries.end(), kept.begin(), kept.end());
  }
  bytes_ -= bytes_of(chunk);
  chunk.record = record_of(chunk, false, entries);
  chunk.pages = {};
  bytes_ += bytes_of(chunk);
}

bool PageTable::is_folded_at(uintptr_t address) {
  const Chunk* chunk = chunk_at(address);
  return chunk != nullptr && chunk->is_folded();
}

Chunk& PageTable::unfold(Chunk& chunk) {
  if (!chunk.is_folded()) return chunk;
  std::vector<Page> pages = pages_of(chunk.record.tail(), kKeptBytesOfEntry);
  bytes_ -= bytes_of(chunk);
  chunk.pages = pages;
  store(chunk);
  bytes_ += bytes_of(chunk);
  return chunk;
}

kept::Record<kept::Chunk> PageTable::record_of(const Chunk& chunk, bool is_backup,
                                               Bytes entries) const {
  return {owner_,
          {.origin = chunk.origin,
           .start = static_cast<uint32_t>(chunk.range.start - chunk.origin),
           .end = static_cast<uint32_t>(chunk.range.end - chunk.origin),
           .entry_bytes = static_cast<uint8_t>(entries.size() / chunk.pages.size()),
           .is_backup = is_backup},
          entries};
}

void PageTable::store(Chunk& chunk) const {
  chunk.record = record_of(chunk, false, std::as_bytes(chunk.pages));
  chunk.pages = {reinterpret_cast<Page*>(chunk.record.tail().data()), chunk.pages.size()};
}

Chunk& PageTable::insert(Chunk chunk) {
  store(chunk);
  do {
    last_id_ = (last_id_ + 1) % (Residence::kKeys / Chunk::kMaxPages);
  } while (by_id_.contains(last_id_));
  chunk.id = last_id_;
  const uintptr_t start = chunk.range.start;
  const auto [place, inserted] = chunks_.emplace(start, std::move(chunk));
  PL_CHECK(inserted);
  by_id_.emplace(last_id_, &place->second);
  if (chunks_.size() > shortcuts_.size()) shortcuts_.assign(2 * shortcuts_.size(), nullptr);
  bytes_ += bytes_of(place->second);
  return place->second;
}

}  // namespace pagelend::pager
