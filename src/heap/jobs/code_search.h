#pragma once

#include "agent/control.h"
#include "core/base/lifetime.h"
#include "heap/linux/blocking_calls.h"
#include "heap/linux/proc_maps.h"

namespace pagelend::pager {

/// Looks in the code that a process has loaded from files for raw memory calls, which pass no hook
/// and so cannot be kept from a mapping that is being replaced.
class CodeSearch {
 public:
  /// The process must outlive it, as must the Control block.
  CodeSearch(BlockingCalls blocking, const ProcessHandle& process, const job::Control& control)
      : blocking_(blocking), process_(process), control_(control) {}

  /// Calls `done` with whether it may make one, at once if the last search is current.
  void run(std::function<void(bool)> done);
  /// No code has been loaded since the last search began, and that has ended.
  bool is_current() const { return found_.loads == control_.loads_of_code; }
  /// The code that the search has made resident, for which the job must not be charged.
  size_t searched_bytes() const;

 private:
  struct Found {
    std::vector<job::Range> code;
    /// Control::loads_of_code as it began. Other code may since have come to the same addresses.
    std::optional<uint32_t> loads;
    bool has_raw_calls = true;
  };

  BlockingCalls blocking_;
  const ProcessHandle& process_;
  const job::Control& control_;
  Found found_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
