#pragma once

#include <array>
#include <bitset>

#include "core/base/types.h"

namespace pagelend {

/// A page is compared in blocks of this size, laid out as a square.
inline constexpr size_t kBlockBytes = 32;
inline constexpr size_t kBlocksInRow = 16;
using Blocks = std::bitset<kBlocksInRow * kBlocksInRow>;
static_assert(Blocks().size() * kBlockBytes == kPageBytes);

/// Tells later which blocks of a page have changed, in a 32nd of the page's size: a keyed hash of
/// 64 bits for each row of blocks, and one for each column.
struct Sketch {
  /// Every block that differs, and a few more if changes share both rows and columns.
  Blocks changes_since(const Sketch& before) const;

  std::array<uint64_t, kBlocksInRow> rows;
  std::array<uint64_t, kBlocksInRow> columns;
};

/// Hashes by CLNH, under random keys that never leave it. Two different rows, columns or pages get
/// the same hash with a chance of 2^-64, whatever their content.
class Sketcher {
 public:
  struct Result {
    Sketch sketch;
    /// Of the whole page, under a key of its own.
    uint64_t mac;
  };

  Sketcher();
  Result operator()(Bytes page) const;

 private:
  using Key = std::array<std::byte, kPageBytes>;
  alignas(16) std::array<Key, 2> keys_;
};

}  // namespace pagelend
