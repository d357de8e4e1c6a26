#pragma once

// Each move interrupts every core that the process is using, and takes only a run of pages without
// a hole. A discard takes a whole job::Stretch for one interruption. But it drops whatever is
// there, and cannot tell whether the kernel still refers to that. journal/decisions/stretches.md
// has the argument for it, with its assumptions.

#include "agent/base/system.h"

namespace pagelend::agent {

/// While one exists no stretch is dropped. It is for a call that may split a mapping in the range.
class WithoutStretches {
 public:
  explicit WithoutStretches(Range range);
  WithoutStretches(const WithoutStretches&) = delete;
  WithoutStretches& operator=(const WithoutStretches&) = delete;
  ~WithoutStretches();

 private:
  bool is_needed_;
};

/// The same for good. Call it before the program lends pages to a pipe or a driver, which would not
/// see later writes to one that was dropped.
void forgo_stretches();

/// For the agent's thread, holding Process::layout.
bool may_drop_stretches();

enum class Dropped : uint8_t {
  all,
  some,  ///< Any of its pages may have gone, or stayed.
  nothing,
  ambiguously
};
/// The range is within a stripe, and all of it has claimed orders. One thread at a time may do this
/// on each lane. It waits until the node has read the event, so its caller has no MoveTurn.
Dropped drop_stretch(Range range);

}  // namespace pagelend::agent
