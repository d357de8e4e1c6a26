#include "heap/unpaged/shared_blocks.h"

#include "heap/linux/proc_maps.h"
#include "heap/paging/area_map.h"

namespace pagelend::pager {
namespace {

/// A huge page, so that protection splits none.
constexpr size_t kBlockBytes = size_t{2} << 20U;
constexpr size_t kLeastBytes = size_t{128} << 10U;

struct Protected {
  Range range;
  size_t pages;
};

// A child gets nothing of what is wiped or omitted on fork.
bool is_worth_sharing(const KernelMapping& mapping) {
  return mapping.is_agents() && mapping.writable && mapping.resident_bytes >= kLeastBytes &&
         !mapping.has_flag("wf") && !mapping.has_flag("dc");
}

// Only pages that are there can be protected. The others stay on the process's own account.
std::vector<Protected> protect_blocks(const ProcessHandle& process,
                                      const BlockingUserfault& userfault, const AreaMap& known) {
  std::vector<Protected> blocks;
  const Fd pagemap = open_pagemap(process);
  for (const KernelMapping& mapping : read_mappings(process, "smaps")) {
    if (!is_worth_sharing(mapping) || !userfault.watch_writes(mapping.range)) continue;
    for (uintptr_t at = round_down(mapping.range.start, kBlockBytes); at < mapping.range.end;
         at += kBlockBytes) {
      const Range block = mapping.range.within({at, at + kBlockBytes});
      if (!known.within(block).empty()) continue;
      const size_t all = block.bytes() / kOsPageBytes;
      const size_t pages = populated_halves(pagemap, block, all).size() / 2;
      if (pages > 0 && pages >= all / 4 && userfault.write_protect(block))
        blocks.push_back({block, pages});
    }
  }
  return blocks;
}

}  // namespace

SharedBlocks::Family::Family(Timers& timers, Quota& quota)
    : reservation(timers, quota,
                  {.revoke =
                       [this] {
                         for (const SharedBlocks* member : members) member->revoked_();
                       },
                   .anonymous_pages = [this] { return reservation.pages(); }}) {}

SharedBlocks::SharedBlocks(Timers& timers, Quota& quota, Userfault userfault, kept::Id owner,
                           std::function<void()> revoked)
    : timers_(timers),
      quota_(quota),
      userfault_(std::move(userfault)),
      owner_(owner),
      revoked_(std::move(revoked)) {}

void SharedBlocks::join(std::shared_ptr<Family> family) {
  family_ = std::move(family);
  if (family_) family_->members.insert(this);
}

void SharedBlocks::add(std::shared_ptr<Block> block, size_t pages, size_t unwritten) {
  const Range range = block->range;
  const kept::SharedBlock fields{.family = reinterpret_cast<uintptr_t>(family_.get()),
                                 .name = reinterpret_cast<uintptr_t>(block.get()),
                                 .start = range.start,
                                 .bytes = static_cast<uint32_t>(range.bytes()),
                                 .pages = static_cast<uint16_t>(pages),
                                 .unwritten = static_cast<uint16_t>(unwritten)};
  blocks_.emplace(range.end, Share{std::move(block), {owner_, fields}});
  pages_ += unwritten;
}

SharedBlocks::Shares::iterator SharedBlocks::erase(Shares::iterator share) {
  pages_ -= share->second.record->unwritten;
  return blocks_.erase(share);
}

void SharedBlocks::inherit(const SharedBlocks& parent) {
  join(parent.family_);
  for (const auto& [end, share] : parent.blocks_)
    add(share.block, share.record->pages, share.record->unwritten);
}

void SharedBlocks::inherit(const kept::Estate::Node& earlier, Known& known) {
  for (const auto& share : earlier.all<kept::SharedBlock>()) {
    if (!family_) join(known.families[share->family].lock());
    if (!family_) join(std::make_shared<Family>(timers_, quota_));
    known.families[share->family] = family_;
    std::shared_ptr<Block> block = known.blocks[share->name].lock();
    if (!block)
      block =
          std::make_shared<Block>(*family_, Range{share->start, share->start + share->bytes}, 0);
    known.blocks[share->name] = block;
    add(std::move(block), share->pages, share->unwritten);
  }
}

void SharedBlocks::reserve_inherited() {
  for (auto at = blocks_.begin(); at != blocks_.end();) {
    const auto& [block, record] = at->second;
    if (block->pages == 0 && family_->reservation.try_grow(record->pages))
      block->pages = record->pages;
    at = block->pages > 0 ? std::next(at) : erase(at);
  }
}

void SharedBlocks::protect(BlockingCalls blocking, const ProcessHandle& process, Reservation& own,
                           std::function<void()> done) {
  if (!family_) join(std::make_shared<Family>(timers_, quota_));
  AreaMap known;
  for (const auto& [end, share] : blocks_) known.put({.range = share.block->range});
  protecting_ = true;
  spoilt_ = {job::kEverywhere.end, 0};
  const auto share = [this, &own, done = std::move(done)](const std::vector<Protected>& found) {
    protecting_ = false;
    for (const auto [range, pages] : found) {
      if (pages > own.pages() || spoilt_.overlaps(range)) continue;
      family_->reservation.take_from(own, pages);
      add(std::make_shared<Block>(*family_, range, pages), pages, pages);
    }
    userfault_.wake_all();
    done();
  };
  blocking.fetch(std::bind_front(protect_blocks, process, userfault_.blocking(), std::move(known)),
                 lifetime_.guard(share));
}

// Readers write too, as to counts of references, and a block for each such page would soon fill the
// node. Each page costs a fault, so a process takes the rest at once while its family has plenty.
bool SharedBlocks::is_worth_keeping(const Share& share) const {
  constexpr size_t kPlentyForEach = (size_t{64} << 20U) / kPageBytes;
  constexpr size_t kLongWalk = 16 * kPageBytes;
  const size_t sixteenths = quota_.spare() > family_size() * kPlentyForEach ? 15 : 2;
  return walked_.bytes() < kLongWalk &&
         share.record->unwritten > share.record->pages * sixteenths / 16;
}

// What has been moved or given up is still protected, and has been charged already.
bool SharedBlocks::unshare(uintptr_t address, Reservation& own) {
  if (protecting_) return true;
  const auto around = [address](size_t bytes) {
    return Range{round_down(address, bytes), round_down(address, bytes) + bytes};
  };
  Range range = around(kBlockBytes);
  const auto at = blocks_.upper_bound(address);
  if (!holds(address)) {
    if (at != blocks_.end()) range.end = std::min(range.end, at->second.block->range.start);
    if (at != blocks_.begin()) range.start = std::max(range.start, std::prev(at)->first);
  } else if (is_worth_keeping(at->second) && at->second.block.use_count() > 1) {
    range = at->second.block->range.within(around(kPageBytes));
    if (!own.try_grow(1)) return false;
    --at->second.record->unwritten;
    --pages_;
    walked_ = {walked_.end == range.start ? walked_.start : range.start, range.end};
  } else {
    range = at->second.block->range;
    if (!make_own(range, own)) return false;
    walked_ = {};
  }
  if (userfault_.make_writable(range) != Userfault::Status::done) userfault_.wake(range);
  return true;
}

bool SharedBlocks::make_own(Range range, Reservation& own) {
  for (auto at = blocks_.upper_bound(range.start);
       at != blocks_.end() && at->second.block->range.start < range.end; at = erase(at)) {
    const auto& [block, record] = at->second;
    if (block.use_count() == 1) {
      own.take_from(family_->reservation, record->unwritten);
      block->pages -= record->unwritten;
    } else if (!own.try_grow(record->unwritten)) {
      return false;
    }
  }
  return true;
}

bool SharedBlocks::holds(uintptr_t address) const {
  const auto at = blocks_.upper_bound(address);
  return at != blocks_.end() && at->second.block->range.contains(address);
}

void SharedBlocks::give_up_to(uintptr_t address, Reservation& own) {
  const size_t before = blocks_.size();
  while (!blocks_.empty() && blocks_.begin()->first <= address) erase(blocks_.begin());
  if (holds(address) && blocks_.begin()->second.block.use_count() == 1)
    make_own({address, address + 1}, own);
  if (blocks_.size() < before) userfault_.wake_all();
}

bool SharedBlocks::forget(Range range) {
  if (protecting_)
    spoilt_ = {std::min(spoilt_.start, range.start), std::max(spoilt_.end, range.end)};
  const size_t before = pages_;
  for (auto at = blocks_.upper_bound(range.start);
       at != blocks_.end() && at->second.block->range.start < range.end;) {
    at = erase(at);
  }
  return pages_ != before;
}

void SharedBlocks::clear() {
  blocks_.clear();
  pages_ = 0;
  if (family_) std::exchange(family_, nullptr)->members.erase(this);
}

}  // namespace pagelend::pager
