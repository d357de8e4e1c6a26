#pragma once

#include "core/owner/read_ahead.h"
#include "heap/paging/loader.h"
#include "heap/prefetch/predictor.h"

namespace pagelend::pager {

/// Fetches ahead of the walks that a process makes through its memory.
class Streams final : public Predictor {
 public:
  Streams(const Quota& quota, AddressSpace& space, Loader& loader);

  void after_fetch(const Miss& miss) override;
  bool explains_misses() const override { return read_ahead_.is_streaming(); }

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
