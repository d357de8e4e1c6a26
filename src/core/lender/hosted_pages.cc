#include "core/lender/hosted_pages.h"

#include "core/base/check.h"

namespace pagelend {

// Replicas arrive in bulk just after a death. A fresh huge page can take a virtual machine 9 ms, in
// which it would serve nobody.
HostedPages::HostedPages(Timers& timers, Memory& memory, Kind kind)
    : timers_(timers),
      memory_(memory),
      kind_(kind),
      arena_(
          timers, memory.limit(), memory.page_bytes(),
          [this](Arena::Cell from, Arena::Cell to) { moved(from, to); }, kind == Kind::hosted) {}

void HostedPages::put(const Key& key, Bytes encrypted, Age age) {
  PL_CHECK(encrypted.size() == memory_.encrypted_page_bytes() ||
           encrypted.size() == memory_.hosted_page_bytes());
  const std::optional<Arena::Cell> old = find(key);
  if (old && changed) changed(key, false);
  const Arena::Cell cell = old ? *old : arena_.take();
  // Fresh memory can take milliseconds, so a cell that no reader can find is written first.
  auto alone = old ? keep_readers_out() : std::unique_lock<BriefLock>();
  arena_.write(cell, encrypted, encrypted.subspan(memory_.encrypted_page_bytes()));
  if (!old) {
    alone = keep_readers_out();
    add(key, cell);
  }
  std::memcpy(pages_[cell].tag.data(), &encrypted[memory_.page_bytes()], kTagBytes);
  alone = {};
  old ? requeue(cell, age) : queues_.add(cell, age, timers_.now());
  if (changed) changed(key, true);
}

std::optional<HostedPages::Encrypted> HostedPages::get(const Key& key, size_t fetches) {
  const std::optional<Arena::Cell> cell = find(key);
  if (!cell) return std::nullopt;
  fetches_.pages.at(queues_.age(*cell, timers_.now())) += fetches;
  requeue(*cell, 0);
  return Encrypted{arena_.bytes(*cell), pages_[*cell].tag};
}

void HostedPages::expect_lines(const SetId& set, std::span<const LineName> names) const {
  const auto found_set = sets_.find(set);
  if (found_set == sets_.end()) return;
  for (const LineName name : names) {
    const RunId* found = found_set->second.runs.find(name.page / kRunPages);
    if (found == nullptr) continue;
    __builtin_prefetch(&runs_[*found].mask);
    __builtin_prefetch(&runs_[*found].cells.at(name.page % kRunPages));
  }
}

std::optional<HostedPages::Encrypted> HostedPages::line(const SetId& set, LineName name) const {
  const std::optional<Arena::Cell> cell = find({set, name.page});
  if (!cell || name.line >= memory_.page_bytes() / kLineBytes) return std::nullopt;
  return Encrypted{arena_.bytes(*cell).subspan(name.line * kLineBytes, kLineBytes),
                   arena_.line_tags(*cell).subspan(name.line * kLineTagBytes, kLineTagBytes)};
}

std::array<Bytes, 3> HostedPages::as_stored(const Key& key) const {
  const Arena::Cell cell = find(key).value();
  return {arena_.bytes(cell), pages_[cell].tag, arena_.line_tags(cell)};
}

bool HostedPages::is_wiped(const SetId& set, uint32_t run) const {
  const std::optional<RunId> id = find_run(set, run);
  if (!id) return false;
  const Run& held = runs_[*id];
  for (uint32_t left = held.mask.pages; left != 0; left &= left - 1) {
    if (arena_.is_wiped(held.cells.at(static_cast<size_t>(std::countr_zero(left))))) return true;
  }
  return false;
}

void HostedPages::copy(const Key& key, std::vector<std::byte>& page) const {
  page.clear();
  for (const Bytes piece : as_stored(key)) page.insert(page.end(), piece.begin(), piece.end());
}

void HostedPages::redate(const SetId& set, RunMask pages, Age age) {
  const std::optional<RunId> id = find_run(set, pages.run);
  if (!id) return;
  for (const PageIndex position : RunMask{0, pages.pages & runs_[*id].mask.pages}) {
    requeue(runs_[*id].cells.at(position), age);
  }
}

void HostedPages::requeue(Arena::Cell cell, Age age) {
  if (queues_.is_pinned(cell)) return;
  queues_.remove(cell, timers_.now());
  queues_.add(cell, age, timers_.now());
}

void HostedPages::pin(const SetId& set, uint32_t run, bool pinned) {
  for (PageIndex index = run * kRunPages; index < (run + 1) * kRunPages; ++index) {
    const std::optional<Arena::Cell> cell = find({set, index});
    if (!cell) continue;
    queues_.remove(*cell, timers_.now());
    pinned ? queues_.add_pinned(*cell) : queues_.add(*cell, 0, timers_.now());
  }
}

bool HostedPages::erase(const Key& key) {
  const std::optional<Arena::Cell> cell = find(key);
  if (cell) erase(*cell);
  return cell.has_value();
}

bool HostedPages::erase_some(const SetId& set, size_t pages) {
  const size_t before = size_;
  for (const RunMask run : runs(set, pages)) {
    if (before - size_ >= pages) break;
    const auto cells = runs_[find_run(set, run.run).value()].cells;
    for (uint32_t left = run.pages; left != 0; left &= left - 1) {
      erase(cells.at(static_cast<size_t>(std::countr_zero(left))));
    }
  }
  return !sets_.contains(set);
}

std::optional<std::pair<HostedPages::Key, Age>> HostedPages::oldest() const {
  const std::optional<Arena::Cell> cell = queues_.oldest(timers_.now());
  if (!cell) return std::nullopt;
  return std::pair(key_of(*cell), queues_.age(*cell, timers_.now()));
}

std::optional<HostedPages::Key> HostedPages::outermost() {
  const std::optional<Arena::Cell> cell = arena_.last();
  return cell ? std::optional(key_of(*cell)) : std::nullopt;
}

HostedPages::Key HostedPages::key_of(Arena::Cell cell) const {
  const Page& page = pages_[cell];
  const Run& run = runs_[page.run];
  return {run.set->first, run.mask.run * kRunPages + page.position};
}

size_t HostedPages::size(const SetId& set) const {
  const auto found = sets_.find(set);
  return found == sets_.end() ? 0 : found->second.pages;
}

uint32_t HostedPages::mask(const SetId& set, uint32_t run) const {
  const std::optional<RunId> id = find_run(set, run);
  return id ? runs_[*id].mask.pages : 0;
}

std::vector<RunMask> HostedPages::runs(const SetId& set, size_t limit, uint32_t first) const {
  const auto found = sets_.find(set);
  if (found == sets_.end()) return {};
  const RunTable<RunId>& all = found->second.runs;
  std::vector<RunMask> masks;
  for (const uint32_t run : all.runs(first, limit)) masks.push_back(runs_[*all.find(run)].mask);
  return masks;
}

std::optional<uint32_t> HostedPages::last_run(const SetId& set) const {
  const auto found = sets_.find(set);
  return found == sets_.end() ? std::nullopt : found->second.runs.last();
}

std::optional<HostedPages::RunId> HostedPages::find_run(const SetId& set, uint32_t run) const {
  const auto found_set = sets_.find(set);
  const RunId* found = found_set == sets_.end() ? nullptr : found_set->second.runs.find(run);
  return found == nullptr ? std::nullopt : std::optional(*found);
}

std::optional<Arena::Cell> HostedPages::find(const Key& key) const {
  const std::optional<RunId> id = find_run(key.set, key.index / kRunPages);
  const PageIndex position = key.index % kRunPages;
  if (!id || (runs_[*id].mask.pages >> position & 1U) == 0) return std::nullopt;
  return runs_[*id].cells.at(position);
}

void HostedPages::add(const Key& key, Arena::Cell cell) {
  auto& set = *sets_.try_emplace(key.set).first;
  const uint32_t number = key.index / kRunPages;
  const RunId* known = set.second.runs.find(number);
  if (known == nullptr) {
    if (free_runs_.empty()) {
      free_runs_.push_back(static_cast<RunId>(runs_.size()));
      runs_.emplace_back();
    }
    known = &(set.second.runs[number] = free_runs_.back());
    free_runs_.pop_back();
    runs_[*known] = {.set = &set, .mask = {.run = number}};
  }
  const RunId id = *known;
  if (cell == pages_.size()) pages_.emplace_back();
  const PageIndex position = key.index % kRunPages;
  pages_[cell] = {.run = id, .position = position};
  Run& run = runs_[id];
  run.cells.at(position) = cell;
  run.mask.pages |= 1U << position;
  ++set.second.pages;
  ++size_;
  count();
}

void HostedPages::erase(Arena::Cell cell) {
  if (changed) changed(key_of(cell), false);
  if (erasing) erasing(key_of(cell));
  const auto alone = keep_readers_out();
  const Page& page = pages_[cell];
  Run& run = runs_[page.run];
  Set& set = run.set->second;
  run.mask.pages &= ~(1U << page.position);
  if (run.mask.pages == 0) {
    set.runs.erase(run.mask.run);
    free_runs_.push_back(page.run);
  }
  if (--set.pages == 0) sets_.erase(SetId{run.set->first});
  queues_.remove(cell, timers_.now());
  arena_.give_back(cell);
  --size_;
  count();
}

void HostedPages::count() {
  kind_ == Kind::hosted ? memory_.set_hosted(size_ + expected_) : memory_.set_replicas(size_);
}

void HostedPages::moved(Arena::Cell from, Arena::Cell to) {
  const auto alone = keep_readers_out();
  const Page& page = pages_[to] = pages_[from];
  runs_[page.run].cells.at(page.position) = to;
  queues_.move(from, to);
}

}  // namespace pagelend
