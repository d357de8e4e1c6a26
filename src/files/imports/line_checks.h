#pragma once

#include "abi/sketch.h"
#include "core/base/sparse_array.h"
#include "core/owner/page_set.h"

namespace pagelend::pager {

/// Compares the lines of an index that has no digests with what the job has read. The cluster may
/// have loaded the index again since, with other bytes.
class LineChecks {
 public:
  /// A keyed hash for each line of a page. Other content passes with a chance of 2^-32.
  using Hashes = std::array<uint32_t, kPageBytes / kLineBytes>;
  static constexpr size_t kChunkBytes = sizeof(SparseArray<Hashes>::Chunk);

  void record(PageIndex slot, Bytes page);
  size_t bytes() const { return hashes_.chunks() * kChunkBytes; }

  /// The requests are for recorded slots. It changes them to land with the receiver that it gives,
  /// which passes on the right ones, and takes the others for lost.
  std::shared_ptr<LineReceiver> divert(std::span<LineRequest> requests,
                                       std::shared_ptr<LineReceiver> receiver) const;

 private:
  /// Lines may land after this has gone.
  std::shared_ptr<const Sketcher> sketcher_;
  SparseArray<Hashes> hashes_;
};

}  // namespace pagelend::pager
