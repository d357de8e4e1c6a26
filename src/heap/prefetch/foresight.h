#pragma once

#include "heap/paging/loader.h"

namespace pagelend::pager {

/// Takes hints of what one process is about to use, by the thousand. It fetches the pages that are
/// absent, in order, and keeps the others from being evicted first.
class Foresight {
 public:
  /// An address, with this bit set if it will be written.
  using Hint = uint64_t;
  static constexpr Hint kWritten = 1;
  /// Called once for each hint. It may give further ones.
  using Settled = std::function<void(Hint hint, bool is_present)>;

  Foresight(Timers& timers, const Quota& quota, AddressSpace& space, ProcessMemory& memory,
            Loader& loader, Settled settled);
  Foresight(const Foresight&) = delete;
  Foresight& operator=(const Foresight&) = delete;
  ~Foresight() { space_.residency().on_arrival = nullptr; }

  /// Any address may be given. The urgency also applies to earlier hints that still wait.
  void foresee(std::span<const Hint> hints, Urgency urgency);
  /// Keeps a resident page that the agent has no order for, and makes it writable if need be.
  void expect_use(PageRef page, bool write);
  /// The page is absent.
  void expect_fetch(PageRef page);

 private:
  /// Gives the page if it is to be fetched. Otherwise the hint has been settled, or set aside.
  PageRef examine(Hint hint);
  void put_off(Hint hint);
  void advance();
  void fetch(std::vector<uintptr_t> addresses, std::vector<uint64_t> keys, bool write);

  Timers& timers_;
  const Tuning& tuning_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Loader& loader_;
  Settled settled_;
  Urgency urgency_ = Urgency::guess;
  /// Of absent pages, which wait for room in `awaited_`.
  std::deque<Hint> queue_;
  /// Of pages that have been asked for, by their keys.
  tsl::robin_map<uint64_t, Hint> awaited_;
  /// The keys of pages that have come, or may never.
  std::vector<uint64_t> ended_;
  /// Of pages that are on their way out, or that another hint awaits.
  std::vector<Hint> put_off_;
  Timer advance_;
  Timer look_again_;
  Timer find_abandoned_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
