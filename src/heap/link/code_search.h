#pragma once

#include <map>
#include <vector>

#include "abi/control.h"
#include "core/base/lifetime.h"
#include "heap/link/system_calls.h"
#include "heap/linux/blocking_calls.h"
#include "heap/linux/proc_maps.h"

namespace pagelend::pager {

/// Looks in the code that a process has loaded from files for raw system calls, which pass no hook.
class CodeSearch {
 public:
  struct Found {
    /// It is false too if the code could not be searched.
    bool lacks_calls = false;
    /// Control::loads_of_code as the search began. It says nothing of code that has come since.
    uint32_t loads = 0;
  };

  /// The process must outlive it, as must the Control block.
  CodeSearch(BlockingCalls blocking, const ProcessHandle& process, job::Control& control)
      : blocking_(blocking), process_(process), control_(control) {}

  /// Calls `done` at once if no code has been loaded since the last search for these calls began.
  void search(lines::Calls calls, std::function<void(Found)> done);
  /// Renews Control::loads_without. If that is under way already, `done` is called at once.
  void tell_agent(const std::function<void()>& done);
  /// The code that a search has made resident, for which the job must not be charged.
  size_t searched_bytes() const { return searched_bytes_; }

 private:
  BlockingCalls blocking_;
  const ProcessHandle& process_;
  job::Control& control_;
  std::map<lines::Calls, Found> found_;
  /// By the calls and the count of loads. One search answers the scouts of all threads.
  std::map<std::pair<lines::Calls, uint32_t>, std::vector<std::function<void(Found)>>> waiting_;
  size_t searched_bytes_ = 0;
  bool is_telling_agent_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
