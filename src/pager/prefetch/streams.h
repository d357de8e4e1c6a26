#pragma once

#include "core/owner/read_ahead.h"
#include "pager/paging/loader.h"

namespace pagelend::pager {

/// Fetches ahead of the walks that a process makes through its memory.
class Streams {
 public:
  Streams(const Quota& quota, AddressSpace& space, Loader& loader);

  /// A thread has faulted at `address`, on the page that starts at `origin`. `missed` is for a page
  /// that nothing was fetching, and `met` for one that was on its way or has just come.
  void missed(uintptr_t address, uintptr_t origin, bool write);
  void met(uintptr_t address, uintptr_t origin, bool write);
  /// The process has touched a page of an unsealed file for the first time.
  void read_on(uintptr_t origin);
  bool is_streaming() const { return read_ahead_.is_streaming(); }

 private:
  int64_t walked_to(int64_t step, uintptr_t origin, int64_t most);
  void follow_crossing(int64_t step, uintptr_t origin, bool write);
  void fetch(uintptr_t origin, ReadAhead::Pages pages, bool write);

  const Quota& quota_;
  AddressSpace& space_;
  Loader& loader_;
  ReadAhead read_ahead_;
  /// How much of the recent misses came by walks.
  double score_ = 0;
  /// The pages of the latest misses that did not.
  std::array<uintptr_t, 8> starts_{};
  size_t next_start_ = 0;
};

}  // namespace pagelend::pager
