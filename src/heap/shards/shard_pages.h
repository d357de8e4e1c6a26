#pragma once

#include <optional>

#include "core/owner/locators.h"
#include "heap/paging/process_memory.h"

namespace pagelend::pager {

/// One shard's right to load one absent page.
struct PageClaim {
  /// As from PageRef::key.
  uint64_t key = 0;
  /// No two claims of a page have the same, so one that was taken back stays void.
  uint64_t serial = 0;
  Range range;
  Locator locator;
  /// It is a page of an image, which is never installed writable.
  bool is_shared = false;
};

/// A process's pages as its shards see them. A page goes through these states, each by one atomic
/// change, so neither side waits for the other:
///
///     the loop's --offer--> offered --claim--> claimed --commit--> installing --finish--> the
///     loop's
///
/// The loop offers only absent pages whose whole content is at an answering lender. It can take an
/// offered or a claimed page back at any time: before the page gets another version, when its
/// lender is late, and when its shard has lost its core. A page of an image is claimed for all of
/// its mappers, and is not punched before `finish`.
class ShardPages {
 public:
  virtual ~ShardPages() = default;

  /// Nothing unless the page is offered. Its fault is then handed back, or its hint dropped.
  virtual std::optional<PageClaim> claim(uintptr_t address) = 0;
  /// Call it once the bytes have been checked. False if the loop has taken the page back: the shard
  /// then drops them, and the loop wakes whoever waits.
  [[nodiscard]] virtual bool commit(const PageClaim& claim) = 0;
  /// Ends a claim, whether or not it was committed or has been taken back. The page is resident if
  /// it was installed, and otherwise the loop's to load.
  virtual void finish(const PageClaim& claim, bool was_installed) = 0;
};

/// The same pages as the loop sees them, by their keys.
class OfferedPages {
 public:
  virtual ~OfferedPages() = default;

  virtual void offer(uint64_t key, const Locator& locator) = 0;
  /// True if the page is the loop's, and no shard will install it. False while one is doing so,
  /// which never lasts beyond that shard's step.
  [[nodiscard]] virtual bool take_back(uint64_t key) = 0;
};

}  // namespace pagelend::pager
