#pragma once

#include "heap/paging/evictor.h"
#include "heap/paging/loader.h"

namespace pagelend::pager {

/// Follows a process's MADV_WILLNEED and MADV_PAGEOUT, in order. A long range is taken a slice at a
/// time, and no faster than its pages come or go.
class Advice {
 public:
  Advice(Slicer& slicer, const Quota& quota, AddressSpace& space, Loader& loader, Evictor& evictor);

  void will_need(Range range);
  void page_out(Range range) { add({range, false}); }
  /// The range is about to lose all access, after which it cannot be evicted. So it is paged out
  /// now if it could crowd the job. Gives how many pages have yet to leave; an empty range only
  /// asks that.
  size_t hide(Range range);

 private:
  struct Hint {
    Range left;
    bool needed;
  };

  void add(Hint hint);
  void follow();
  void fetch(Range slice);

  const Quota& quota_;
  AddressSpace& space_;
  Loader& loader_;
  Evictor& evictor_;
  std::deque<Hint> advice_;
  SlicedTask follow_;
  Timer look_again_;
};

}  // namespace pagelend::pager
