#pragma once

#include <deque>

#include "core/base/timers.h"

namespace pagelend::pager {

/// Releases a job's slots a little later, a few in each turn of the loop. Freeing a slot, on the
/// disk and at its lender, costs twenty times as much as clearing its page's entry, and a process's
/// faults wait until the node has followed its munmap.
class LateReleases {
 public:
  using Slot = uint32_t;

  /// Beyond `most` that wait, slots are released at once. Those that wait when this is destroyed
  /// are never released.
  LateReleases(Timers& timers, size_t most, std::function<void(Slot)> release);

  void add(Slot slot);
  bool empty() const { return waiting_.empty(); }

 private:
  void release_some();

  size_t most_;
  std::function<void(Slot)> release_;
  std::deque<Slot> waiting_;
  bool has_grown_ = false;
  Timer release_some_;
};

}  // namespace pagelend::pager
