#pragma once

#include "agent/base/system.h"

namespace pagelend::agent {

/// All zeros is empty.
struct AtomicRange {
  bool overlaps(Range other) const { return other.overlaps({start, end}); }

  std::atomic<uintptr_t> start;
  std::atomic<uintptr_t> end;
};

/// Sets an empty AtomicRange for as long as it lasts.
class RangeSet {
 public:
  RangeSet(AtomicRange& place, Range range) : place_(place) {
    place.start = range.start;
    place.end = range.end;
  }
  RangeSet(const RangeSet&) = delete;
  RangeSet& operator=(const RangeSet&) = delete;
  ~RangeSet() { place_.end = 0; }

 private:
  AtomicRange& place_;
};

/// What a process's threads are doing that concerns lines. A forked child starts with zeros.
struct LineCalls {
  bool is_being_replaced(Range range) const {
    return vacated.overlaps(range) || covered.overlaps(range) || given_back.overlaps(range);
  }

  /// Held by one of the program's threads while it takes lines away.
  Lock ending;
  /// The agent's thread is carrying out a request.
  std::atomic<bool> is_serving;
  /// The window was mapped for this process, and not for its parent.
  std::atomic<bool> owns_window;
  /// What hooks are about to change. Those that found no place here are only counted, and keep
  /// lines from starting. Under memory pressure most of a program's threads may wait in hooks.
  std::array<AtomicRange, 512> changing;
  std::atomic<uint32_t> unlisted;
  /// Other threads see the effect of an unmap before the node hears of it and stops the lines. So
  /// none are used there until the call has returned. The first two belong to the Session.
  AtomicRange vacated;
  AtomicRange covered;
  AtomicRange given_back;
};

}  // namespace pagelend::agent
