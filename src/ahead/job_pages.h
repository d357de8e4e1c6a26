#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "ahead/registers.h"
#include "core/owner/page_set.h"

namespace pagelend::ahead {

/// A thread has to wait for a page or a line.
struct Stall {
  uint64_t address = 0;
  /// The first address of that page or line.
  uint64_t page = 0;
  /// The page was being fetched already, or has just come.
  bool under_way = false;
  /// Given if the thread waits without a page fault, which leaves the kernel no sample of them.
  std::optional<Registers> registers;
  /// How long its job's faults take, or zero.
  Duration usual_wait{};
};

/// A process's pages, as the pager lends them to run-ahead. Any address may be passed.
class JobPages {
 public:
  /// Says whether the page has been made resident.
  using Arrived = std::function<void(bool installed)>;

  virtual ~JobPages() = default;

  /// If using the address now would start a fetch, the first address of its page.
  virtual std::optional<uint64_t> evicted(uint64_t address) = 0;

  /// They are about to be asked about.
  virtual void bring_into_cache(std::span<const uint64_t> /*addresses*/) {}

  /// Starts bringing an evicted page back. Calls `arrived` once, perhaps before returning, unless
  /// the process has gone by then.
  virtual void prefetch(uint64_t address, Urgency urgency, bool writable, Arrived arrived) = 0;

  /// The page is about to be used, so if it is resident it should stay. If it is about to be
  /// written, it should be writable by then. False if it is too late to stop its eviction.
  virtual bool expect_use(uint64_t address, bool write) = 0;

  /// Has the threads that wait for this address fault again.
  virtual void wake(uint64_t /*address*/) {}

  /// Addresses that the program is about to use, in order, with bit 0 set for a write. Pages that
  /// are absent are fetched, and those that are resident stay.
  virtual void foresee(std::span<const uint64_t> hints) {
    for (const uint64_t hint : hints) settled(hint, false);
  }
  /// Called once for each hint, perhaps within `foresee`. It may give further ones.
  std::function<void(uint64_t hint, bool is_present)> settled = [](uint64_t, bool) {};
};

}  // namespace pagelend::ahead
