#pragma once

#include "pager/prefetch/advice.h"

namespace pagelend::pager {

/// An agent's call, copied out of the memory that it shares.
struct Call {
  job::Call::Kind kind{};
  Range range;
  uint64_t value = 0;
};

/// Carries out the calls that one process's threads make, but for `give_back` and `fork`.
class Calls {
 public:
  Calls(JobContext& job, AddressSpace& space, Userfault& userfault, Loader& loader,
        Evictor& evictor)
      : job_(job), space_(space), userfault_(userfault), advice_(job, space, loader, evictor) {}

  /// Whether it changes the address space, so that orders near its range must be recalled first.
  static bool changes_pages(const Call& call);
  /// Whether it leaves its range empty. The caller then discards that first, in slices.
  static bool empties_range(const Call& call);
  /// Gives the call's result. Anything may be in the call.
  int64_t carry_out(const Call& call);

  /// The file for the next `map_file`.
  std::shared_ptr<MappedFile> offered;
  /// The file for the next `import`.
  std::shared_ptr<Imports::Imported> offered_import;
  pid_t pid = 0;

 private:
  int64_t map(const Area& area);
  int64_t map_file(const Call& call);
  int64_t import(const Call& call);
  int64_t grow(Range range);
  int64_t lock(Range range);

  JobContext& job_;
  AddressSpace& space_;
  Userfault& userfault_;
  Advice advice_;
};

}  // namespace pagelend::pager
