#pragma once

#include "files/imports/importing.h"
#include "heap/linux/userfault.h"
#include "heap/paging/paging.h"
#include "heap/prefetch/advice.h"

namespace pagelend::pager {

/// Carries out the calls that one process's threads make, but for `give_back` and `fork`.
class Calls {
 public:
  /// `search` is Adopter::queue_search.
  Calls(Slicer& slicer, const Memory& memory, Quota& quota, JobStatus& status, AddressSpace& space,
        Userfault& userfault, Paging& paging, std::function<void(Range)> search)
      : timers_(slicer.timers()),
        memory_(memory),
        quota_(quota),
        status_(status),
        space_(space),
        userfault_(userfault),
        paging_(paging),
        search_(std::move(search)),
        advice_(slicer, quota, space, paging.loader(), paging.evictor()) {}
  Calls(const Calls&) = delete;
  Calls& operator=(const Calls&) = delete;
  ~Calls() { count_hidden(0); }

  /// Gives the call's result, or nothing if the call will come again. Anything may be in the call.
  std::optional<int64_t> carry_out(const Call& call);

  /// The file for the next `map_file`.
  std::shared_ptr<MappedFile> offered;
  /// The file for each `import`, until one with an empty range has closed it.
  std::unique_ptr<Imports::Reading> reading;
  pid_t pid = 0;

 private:
  int64_t map_file(const Call& call);
  std::optional<int64_t> import(const Call& call);
  std::optional<int64_t> end_reading(const Call& call);
  void repeat(const Call& call);
  int64_t count_hidden(size_t bytes);
  size_t room_beside(size_t pages) const;
  int64_t lock(Range range);
  void unpin(Range range);
  bool touch(uintptr_t address, bool writes);

  const Timers& timers_;
  const Memory& memory_;
  Quota& quota_;
  JobStatus& status_;
  AddressSpace& space_;
  Userfault& userfault_;
  Paging& paging_;
  std::function<void(Range)> search_;
  Advice advice_;
  size_t hidden_bytes_ = 0;
  /// The `import` that waits for its copies.
  std::unique_ptr<Importing> waiting_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
