#include "heap/paging/space_reaper.h"

namespace pagelend::pager {

SpaceReaper::SpaceReaper(Slicer& slicer, std::function<void()> emptied)
    : emptied_(std::move(emptied)), clear_(slicer, [this] { clear_some(); }) {}

SpaceReaper::Space SpaceReaper::share(std::unique_ptr<AddressSpace> empty,
                                      DescriptorBudget::Ticket ticket) {
  return {empty.release(), [this, ticket = std::move(ticket)](AddressSpace* space) {
            Residency& residency = space->residency();
            residency.on_victim = [&residency](PageRef page) { residency.leave(page); };
            residency.needs_push = [](PageRef) { return false; };
            spaces_.push_back({std::unique_ptr<AddressSpace>(space), ticket});
            clear_.ask();
          }};
}

void SpaceReaper::clear_some() {
  AddressSpace& space = *spaces_.front().space;
  const Range slice = space.first_slice(job::kEverywhere);
  space.unmap(slice);
  if (slice == job::kEverywhere) spaces_.pop_front();
  spaces_.empty() ? emptied_() : clear_.ask();
}

}  // namespace pagelend::pager
