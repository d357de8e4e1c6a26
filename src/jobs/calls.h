#pragma once

#include "heap/paging/paging.h"
#include "heap/prefetch/advice.h"

namespace pagelend::pager {

/// Carries out the calls that one process's threads make, but for those about files and forks.
class Calls {
 public:
  /// `search` is Adopter::queue_search.
  Calls(Slicer& slicer, Quota& quota, JobStatus& status, AddressSpace& space, Paging& paging,
        std::function<void(Range)> search)
      : timers_(slicer.timers()),
        quota_(quota),
        status_(status),
        space_(space),
        paging_(paging),
        search_(std::move(search)),
        advice_(slicer, quota, space, paging.loader(), paging.evictor()) {}
  Calls(const Calls&) = delete;
  Calls& operator=(const Calls&) = delete;
  ~Calls() { count_hidden(0); }

  /// Gives what Paging::answer takes. Anything may be in the call.
  std::optional<int64_t> carry_out(const Call& call);

  pid_t pid = 0;

 private:
  int64_t count_hidden(size_t bytes);
  int64_t lock(Range range);
  void page_out(Range range);
  void unpin(Range range);
  bool touch(uintptr_t address, bool writes);

  const Timers& timers_;
  Quota& quota_;
  JobStatus& status_;
  AddressSpace& space_;
  Paging& paging_;
  std::function<void(Range)> search_;
  Advice advice_;
  size_t hidden_bytes_ = 0;
};

}  // namespace pagelend::pager
