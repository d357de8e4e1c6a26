#pragma once

#include <deque>

#include "heap/limits/descriptors.h"
#include "heap/paging/address_space.h"

namespace pagelend::pager {

/// The address spaces of a job's ended processes, which are emptied a slice at a time.
class SpaceReaper {
 public:
  using Space = std::shared_ptr<AddressSpace>;

  /// `emptied` is called from the loop when none is left.
  SpaceReaper(Slicer& slicer, std::function<void()> emptied);

  /// Shares an empty address space, which comes back when its last pointer has gone. That must
  /// happen first. It keeps the ticket until then, which bounds their number.
  Space share(std::unique_ptr<AddressSpace> empty, DescriptorBudget::Ticket ticket);
  bool empty() const { return spaces_.empty(); }

 private:
  struct Ended {
    std::unique_ptr<AddressSpace> space;
    DescriptorBudget::Ticket ticket;
  };

  void clear_some();

  std::function<void()> emptied_;
  std::deque<Ended> spaces_;
  SlicedTask clear_;
};

}  // namespace pagelend::pager
