#include "heap/paging/fork_doubts.h"

#include "heap/paging/paging.h"

namespace pagelend::pager {

// An area that outlived its mapping would give its old bytes to whatever a raw mremap adds there.
void ForkDoubts::settle(Paging& child, const AreaMap& areas) const {
  std::vector<Range> gone;
  for (const DoubtedRange& doubt : unknown) {
    if (!doubt.is(UnmapOutcome::failed)) gone.push_back(doubt.range);
  }
  for (const DoubtedRange& doubt : perhaps_unmapped) {
    if (doubt.is(UnmapOutcome::failed)) continue;
    for (const Area& area : areas.within(doubt.range)) gone.push_back(area.range);
  }
  for (const Range range : gone) {
    child.faults().suspect_fork();
    child.changes().add(Changes::Unmapped{range});
  }
}

// The unmaps among `unknown` were told before the fork, and so have been decided before it.
bool ForkDoubts::is_undecided() const {
  return std::ranges::any_of(perhaps_unmapped, [](const DoubtedRange& doubt) {
    return doubt.is(UnmapOutcome::undecided);
  });
}

}  // namespace pagelend::pager
