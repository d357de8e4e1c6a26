#include "pager/paging/fork_doubts.h"

#include "pager/paging/paging.h"

namespace pagelend::pager {

// An area that outlived its mapping would give its old bytes to whatever a raw mremap adds there.
void ForkDoubts::settle(Paging& child, const AreaMap& areas, ProcessMemory& memory) const {
  const auto is_unmapped = [&memory](uintptr_t half) {
    return memory.status_at({half, half + kOsPageBytes}) == ProcessMemory::Status::unmapped;
  };
  std::vector<Range> gone = unknown;
  for (const Range range : perhaps_unmapped) {
    for (const Area& area : areas.within(range)) {
      if (is_unmapped(area.range.start) || is_unmapped(area.range.end - kOsPageBytes))
        gone.push_back(area.range);
    }
  }
  for (const Range range : gone) {
    child.faults().suspect_fork();
    child.changes().add(Changes::Unmapped{range});
  }
}

}  // namespace pagelend::pager
