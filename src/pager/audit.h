#pragma once

#include "pager/address_space.h"

namespace pagelend::pager {

/// Compares a process's size, as /proc gives it, with what the pager has put there, so that no
/// memory is outside the limit without a word in the job's report.
class Audit {
 public:
  Audit(JobContext& job, AddressSpace& space, pid_t pid);

  /// The anonymous mapping that holds the address, or an empty range.
  Range anonymous_mapping_at(uintptr_t address) const;

 private:
  void check();
  void inspect();

  JobContext& job_;
  AddressSpace& space_;
  pid_t pid_;
  /// Bytes outside the pager that call for no closer look.
  size_t explained_;
  Timer check_;
};

}  // namespace pagelend::pager
