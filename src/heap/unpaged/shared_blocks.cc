#include "heap/unpaged/shared_blocks.h"

#include "heap/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

/// A huge page, so that protection splits none.
constexpr size_t kBlockBytes = size_t{2} << 20U;
constexpr size_t kBlockHalves = kBlockBytes / kOsPageBytes;

struct Protected {
  uintptr_t address;
  size_t pages;
};

// A child gets nothing of what is wiped or omitted on fork.
bool is_worth_sharing(const KernelMapping& mapping) {
  return mapping.is_agents() && mapping.writable && mapping.resident_bytes >= 2 * kBlockBytes &&
         !mapping.has_flag("wf") && !mapping.has_flag("dc");
}

// Only pages that are there can be protected. The others stay on the process's own account.
std::vector<Protected> protect_blocks(const ProcessHandle& process,
                                      const BlockingUserfault& userfault,
                                      const std::set<uintptr_t>& known) {
  std::vector<Protected> blocks;
  const Fd pagemap = open_pagemap(process);
  for (const KernelMapping& mapping : read_mappings(process, "smaps")) {
    if (!is_worth_sharing(mapping) || !userfault.watch_writes(mapping.range)) continue;
    for (uintptr_t at = round_up(mapping.range.start, kBlockBytes);
         at + kBlockBytes <= mapping.range.end; at += kBlockBytes) {
      if (known.contains(at)) continue;
      const Range block{at, at + kBlockBytes};
      const size_t halves = populated_halves(pagemap, block, kBlockHalves).size();
      if (halves >= kBlockHalves / 2 && userfault.write_protect(block))
        blocks.push_back({at, halves / 2});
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

SharedBlocks::SharedBlocks(Timers& timers, Quota& quota, Userfault userfault,
                           std::function<void()> revoked)
    : timers_(timers),
      quota_(quota),
      userfault_(std::move(userfault)),
      revoked_(std::move(revoked)) {}

void SharedBlocks::join(std::shared_ptr<Family> family) {
  family_ = std::move(family);
  if (family_) family_->members.insert(this);
}

void SharedBlocks::inherit(const SharedBlocks& parent) {
  join(parent.family_);
  blocks_ = parent.blocks_;
  pages_ = parent.pages_;
}

void SharedBlocks::protect(BlockingCalls blocking, const ProcessHandle& process, Reservation& own,
                           std::function<void()> done) {
  if (!family_) join(std::make_shared<Family>(timers_, quota_));
  std::set<uintptr_t> known;
  for (const auto& [address, block] : blocks_) known.insert(known.end(), address);
  protecting_ = true;
  spoilt_ = {job::kEverywhere.end, 0};
  const auto share = [this, &own, done = std::move(done)](const std::vector<Protected>& found) {
    protecting_ = false;
    for (const auto [address, pages] : found) {
      if (pages > own.pages() || spoilt_.overlaps({address, address + kBlockBytes})) continue;
      family_->reservation.take_from(own, pages);
      blocks_.emplace(address, std::make_shared<Block>(*family_, pages));
      pages_ += pages;
    }
    userfault_.wake_all();
    done();
  };
  blocking.fetch(std::bind_front(protect_blocks, process, userfault_.blocking(), std::move(known)),
                 lifetime_.guard(share));
}

// A block that has been moved is still protected, and has been charged already.
bool SharedBlocks::unshare(uintptr_t address, Reservation& own) {
  if (protecting_) return true;
  const Range range{round_down(address, kBlockBytes),
                    round_down(address, kBlockBytes) + kBlockBytes};
  if (!make_own(range, own)) return false;
  if (userfault_.make_writable(range) != Userfault::Status::done) userfault_.wake(range);
  return true;
}

bool SharedBlocks::make_own(Range range, Reservation& own) {
  for (auto at = blocks_.lower_bound(round_down(range.start, kBlockBytes));
       at != blocks_.end() && at->first < range.end; at = blocks_.erase(at)) {
    Block& block = *at->second;
    const size_t pages = block.pages;
    if (at->second.use_count() == 1) {
      own.take_from(family_->reservation, std::exchange(block.pages, 0));
    } else if (!own.try_grow(pages)) {
      return false;
    }
    pages_ -= pages;
  }
  return true;
}

bool SharedBlocks::holds(uintptr_t address) const {
  return blocks_.contains(round_down(address, kBlockBytes));
}

void SharedBlocks::give_up_to(uintptr_t address, Reservation& own) {
  uintptr_t end = round_down(address, kBlockBytes);
  if (const auto found = blocks_.find(end);
      found != blocks_.end() && found->second.use_count() == 1) {
    const size_t pages = std::exchange(found->second->pages, 0);
    own.take_from(family_->reservation, pages);
    pages_ -= pages;
    end += kBlockBytes;
  }
  if (blocks_.empty() || blocks_.begin()->first >= end) return;
  forget({0, end});
  userfault_.wake_all();
}

bool SharedBlocks::forget(Range range) {
  if (protecting_)
    spoilt_ = {std::min(spoilt_.start, range.start), std::max(spoilt_.end, range.end)};
  const size_t before = pages_;
  for (auto at = blocks_.lower_bound(round_down(range.start, kBlockBytes));
       at != blocks_.end() && at->first < range.end; at = blocks_.erase(at)) {
    pages_ -= at->second->pages;
  }
  return pages_ != before;
}

void SharedBlocks::clear() {
  blocks_.clear();
  pages_ = 0;
  if (family_) std::exchange(family_, nullptr)->members.erase(this);
}

}  // namespace pagelend::pager
