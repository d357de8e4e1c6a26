#include "pager/paging/fork_doubts.h"

#include "pager/paging/paging.h"

namespace pagelend::pager {

// An area that outlived its mapping would give its old bytes to whatever a raw mremap adds there.
void ForkDoubts::settle(Paging& child, const AreaMap& areas) const {
  std::vector<Range> gone = unknown;
  for (const Range range : perhaps_unmapped) {
    for (const Area& area : areas.within(range)) gone.push_back(area.range);
  }
  for (const Range range : gone) {
    child.faults().suspect_fork();
    child.changes().add(Changes::Unmapped{range});
  }
}

}  // namespace pagelend::pager
