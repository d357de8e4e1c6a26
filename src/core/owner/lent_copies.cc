#include "core/owner/lent_copies.h"

#include "core/base/check.h"

namespace pagelend {

// The key of the generation that has this daemon's number is gone.
LentCopies::LentCopies(Borrowing& borrowing, const SetId& set, kept::Eras& eras,
                       const kept::Place& place)
    : borrowing_(borrowing), set_(set), eras_(eras), kept_(place.owner, set) {
  const auto earlier = place.earlier ? place.earlier->newest<kept::Set>() : std::nullopt;
  if (!earlier) return;
  KeptCopies::for_each(*earlier, [this](const auto& copy, uint64_t era, const Peer& lender) {
    if (copy.generation == eras_.generation) return;
    Block& block = blocks_[copy.index / Block::kPages];
    block.era = era;
    block.pushes.set(copy.index % Block::kPages, copy.pushes);
    block.generations.set(copy.index % Block::kPages, copy.generation);
    record(copy.index, lender, block.version(copy.index));
  });
}

LentCopies::~LentCopies() { release_all(); }

std::optional<Fetches::Copy> LentCopies::usable(PageIndex index) const {
  const RowId id = row_of(index);
  return id == 0 || lost(rows_[id]) ? std::nullopt : recorded(index);
}

std::optional<Fetches::Copy> LentCopies::recorded(PageIndex index) const {
  const RowId id = row_of(index);
  if (id == 0) return std::nullopt;
  return Fetches::Copy{rows_[id].lender, block_of(index).version(index)};
}

std::pair<const Peer*, uint64_t> LentCopies::at_lender(PageIndex index) const {
  const auto block = blocks_.find(index / Block::kPages);
  const uint64_t id = block != blocks_.end() ? block->second.rows[index % Block::kPages] : 0;
  if (id == 0 || rows_[id].written_off) return {};
  return {&rows_[id].lender, block->second.version(index)};
}

bool LentCopies::is_at(PageIndex index, const Peer& lender) const {
  const RowId id = row_of(index);
  return id != 0 && rows_[id].lender == lender && !rows_[id].written_off;
}

std::optional<Peer> LentCopies::lender_of_run(PageIndex index) const {
  for (PageIndex step = 1; step < kRunPages; ++step) {
    if (const auto copy = usable(index ^ step)) return copy->lender;
  }
  for (PageIndex step = kRunPages; step < borrowing_.memory.tuning().extent; step += kRunPages) {
    if (const auto copy = usable(index ^ step)) return copy->lender;
  }
  return std::nullopt;
}

RunMask LentCopies::lost_in(uint32_t run) const {
  RunMask pages{.run = run};
  const auto block = blocks_.find(run * kRunPages / Block::kPages);
  if (block == blocks_.end()) return pages;
  uint64_t usable = 0;
  for (const PageIndex index : RunMask{run, ~0U}) {
    const uint64_t id = block->second.rows[index % Block::kPages];
    if (id == 0 || id == usable) continue;
    lost(rows_[id]) ? void(pages.pages |= bit_of(index)) : void(usable = id);
  }
  return pages;
}

size_t LentCopies::count_held(std::map<Address, size_t>* by_lender) const {
  size_t pages = 0;
  for (const auto& [lender, id] : ids_) {
    if (rows_[id].pages == 0 || (lost(rows_[id]) && !borrowing_.placement.plans_for(lender)))
      continue;
    pages += rows_[id].pages;
    if (by_lender != nullptr) (*by_lender)[lender.address] += rows_[id].pages;
  }
  return pages;
}

size_t LentCopies::count_usable() const {
  size_t pages = 0;
  for (const auto& [lender, id] : ids_) pages += lost(rows_[id]) ? 0 : rows_[id].pages;
  return pages;
}

size_t LentCopies::count_claimed() const {
  size_t pages = 0;
  for (const auto* ids : {&ids_, &orphan_ids_}) {
    for (const auto& [lender, id] : *ids) pages += rows_[id].pages;
  }
  return pages;
}

// A node that is cut off finds no room in its own plans, though its lenders may have plenty.
void LentCopies::make_way(size_t pages) {
  std::vector<Peer> in_the_way;
  for (const auto& [lender, id] : ids_) {
    const Row& row = rows_[id];
    if (pages == 0 || (row.pages > 0 && (lost(row) || !borrowing_.placement.plans_for(lender))))
      continue;
    in_the_way.push_back(lender);
    pages -= std::min<size_t>(pages, row.pages);
  }
  if (in_the_way.size() == ids_.size()) return release_all();
  for (const Peer& lender : in_the_way) {
    borrowing_.context.router.send(lender, RenewLease{set_, 0});
    write_off(lender);
  }
}

size_t LentCopies::count_at(const Peer& lender) const {
  const auto found = ids_.find(lender);
  return found == ids_.end() ? 0 : rows_[found->second].pages;
}

bool LentCopies::names(const Peer& lender) const {
  return std::ranges::any_of(rows_,
                             [&](const Row& row) { return row.pages > 0 && row.lender == lender; });
}

// The cipher is the node's, which outlives all shards.
std::shared_ptr<Locators> LentCopies::locators(PageCipher& cipher, size_t end) {
  if (!locators_.is_started()) {
    const std::shared_ptr<PageCipher> unowned(std::shared_ptr<void>(), &cipher);
    locators_.start([this, unowned] { return std::make_shared<Locators>(set_, unowned); }, end,
                    [this](PageIndex index) { publish(index); });
  }
  return locators_.table();
}

void LentCopies::publish(PageIndex index) {
  if (!locators_.is_started()) return;
  const auto [lender, version] = at_lender(index);
  locators_.publish(index, index, lender, version);
}

void LentCopies::withdraw_at(const Peer& lender) {
  if (locators_.table()) locators_.table()->withdraw_at(lender);
}

// Slots are written in turn, so a block sees millions of pushes before it loses its copies.
uint64_t LentCopies::next_version(PageIndex index, const Peer& lender) {
  is_at(index, lender) ? erase(index) : release(index);
  Block& block = blocks_[index / Block::kPages];
  const PageIndex place = index % Block::kPages;
  if (block.era == 0 || block.pushes[place] == std::numeric_limits<uint16_t>::max()) {
    for (PageIndex i = 0; block.era != 0 && i < Block::kPages; ++i) release(index - place + i);
    PL_CHECK(++eras_.last_era >> (kGenerationShift - 16) ==
             0);  // A century at a thousand a second.
    block = {.era = eras_.last_era};
  }
  block.pushes.set(place, block.pushes[place] + 1);
  block.generations.set(place, eras_.generation);
  return block.version(index);
}

void LentCopies::record(PageIndex index, const Peer& lender, uint64_t version) {
  if (!blocks_.contains(index / Block::kPages) || version != block_of(index).version(index)) {
    return borrowing_.pushes.release(lender, set_, index);
  }
  const RowId id = row_for(lender, ids_);
  if (id == 0) return;
  set_row(index, id);
  kept_.add({index, id, static_cast<uint32_t>(version >> kGenerationShift),
             static_cast<uint16_t>(version)},
            block_of(index).era);
  publish(index);
  ++rows_[id].pages;
  ++size_;
}

LentCopies::RowId LentCopies::row_for(const Peer& lender, std::map<Peer, RowId>& ids) {
  if (const auto found = ids.find(lender); found != ids.end()) return found->second;
  if (free_rows_.empty()) {
    if (rows_.size() > std::numeric_limits<RowId>::max()) return 0;
    free_rows_.push_back(static_cast<RowId>(rows_.size()));
    rows_.emplace_back();
  }
  const RowId id = ids[lender] = free_rows_.back();
  free_rows_.pop_back();
  rows_[id] = {.lender = lender};
  kept_.name_lender(id, lender);
  return id;
}

void LentCopies::orphan(PageIndex index) {
  const Peer lender = rows_[row_of(index)].lender;
  erase(index);
  const RowId id = row_for(lender, orphan_ids_);
  if (id == 0) return;
  set_row(index, id);
  rows_[id].written_off = true;
  ++rows_[id].pages;
  ++size_;
}

void LentCopies::erase(PageIndex index) {
  const RowId id = row_of(index);
  if (id == 0) return;
  set_row(index, 0);
  kept_.erase(index);
  publish(index);
  --size_;
  if (--rows_[id].pages > 0 || !rows_[id].written_off) return;
  free_rows_.push_back(id);
  std::erase_if(orphan_ids_, [id](const auto& each) { return each.second == id; });
}

void LentCopies::release(PageIndex index) {
  const RowId id = row_of(index);
  if (id == 0) return;
  if (!rows_[id].written_off) {
    borrowing_.pushes.release(rows_[id].lender, set_, index);
    if (!lost(rows_[id])) borrowing_.placement.freed(rows_[id].lender, 1);
  }
  erase(index);
}

// A new era is drawn for each block, so no version comes back.
void LentCopies::release_all() {
  for (const auto& [lender, id] : std::exchange(ids_, {})) {
    borrowing_.context.router.send(lender, RenewLease{set_, 0});
    withdraw_at(lender);
  }
  orphan_ids_.clear();
  blocks_.clear();
  kept_.clear();
  rows_.resize(1);
  free_rows_.clear();
  size_ = 0;
}

void LentCopies::write_off(const Peer& lender) {
  const auto id = ids_.extract(lender);
  if (id.empty()) return;
  withdraw_at(lender);
  rows_[id.mapped()].written_off = true;
  if (rows_[id.mapped()].pages == 0) free_rows_.push_back(id.mapped());
}

void LentCopies::served(PageIndex index, size_t hosted) {
  Row& row = rows_[row_of(index)];
  if (hosted == row.pages) row.in_order = borrowing_.context.now();
}

void LentCopies::renew_leases(size_t in_flight, Time lately, bool asleep) {
  std::vector<Peer> emptied;
  for (const auto& [lender, id] : ids_) {
    if (rows_[id].in_order > lately && rows_[id].pages > 0) continue;
    const auto expected = static_cast<uint32_t>(rows_[id].pages + in_flight);
    if (rows_[id].pages == 0) emptied.push_back(lender);
    borrowing_.pushes.flush_releases(lender, set_);
    borrowing_.context.router.send(lender, RenewLease{set_, expected, asleep});
    if (expected > 0) borrowing_.links.asked(lender);
  }
  for (const Peer& lender : emptied) write_off(lender);
}

bool LentCopies::lost(const Row& row) const {
  return row.written_off || borrowing_.links.health(row.lender) == Health::lost;
}

}  // namespace pagelend
