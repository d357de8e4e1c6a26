#pragma once

#include <optional>

#include "core/base/sparse_array.h"
#include "store/scratch.h"

namespace pagelend::swap {

/// The kernel's page, and so a slot of its swap space.
inline constexpr size_t kBlockBytes = 4096;
using Block = uint32_t;

/// The swap device's content. Any two blocks that are written in a row share one page of a scratch
/// file, so a write never reads anything first.
class Blocks {
 public:
  Blocks(Memory& memory, Scratch& scratch) : memory_(memory), scratch_(scratch) {}

  /// Never waits. The caller slows down when memory has no room.
  void write(Block block, Bytes bytes);
  /// Calls `done` once, perhaps before returning, with the block's bytes. There are none if
  /// it has no content (`skipped`) or has been lost (`damaged`).
  void read(Block block, FetchDone done);
  void discard(Block first, Block count);

 private:
  using Places = SparseArray<uint32_t>;

  void forget(Block block);

  Memory& memory_;
  Scratch& scratch_;
  /// One more than the number of the block's half page in the scratch file, or zero.
  Places places_;
  /// A block that waits in the first half of `unpaired_page_` for a second.
  std::optional<Block> unpaired_;
  Frame unpaired_page_;
};

}  // namespace pagelend::swap
