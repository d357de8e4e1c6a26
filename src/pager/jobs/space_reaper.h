#pragma once

#include <deque>

#include "pager/paging/address_space.h"

namespace pagelend::pager {

/// The address spaces of a job's ended processes, which are emptied a slice at a time.
class SpaceReaper {
 public:
  using Space = std::shared_ptr<AddressSpace>;

  /// `emptied` is called from the loop when none is left.
  SpaceReaper(JobContext& job, std::function<void()> emptied);

  /// An empty address space, which comes here when its last pointer has gone. That must happen
  /// first. It keeps the ticket until then, which bounds their number.
  Space create(DescriptorBudget::Ticket ticket);
  bool empty() const { return spaces_.empty(); }

 private:
  struct Ended {
    std::unique_ptr<AddressSpace> space;
    DescriptorBudget::Ticket ticket;
  };

  void clear_some();

  JobContext& job_;
  std::function<void()> emptied_;
  std::deque<Ended> spaces_;
  SlicedTask clear_;
};

}  // namespace pagelend::pager
