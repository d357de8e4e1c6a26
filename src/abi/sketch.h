#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <cstdlib>

#include "abi/bytes.h"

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

/// Hashes by CLNH, under a random key that never leaves the node. Two different rows, columns or
/// pages get the same hash with a chance of 2^-64, whatever their content.
class Sketcher {
 public:
  struct Result {
    Sketch sketch;
    /// Of the whole page, and independent of the sketch.
    uint64_t mac;
  };

  Sketcher() { arc4random_buf(key_.data(), key_.size()); }
  /// Takes another's `key`.
  explicit Sketcher(Bytes key);
  Bytes key() const { return key_; }
  Result operator()(Bytes page) const { return under(key_.data(), page.data(), goes_by_blocks()); }
  /// Processors before 2020 get the same result by half blocks.
  static bool goes_by_blocks() { return __builtin_cpu_supports("vpclmulqdq"); }
  static Result under(const std::byte* key, const std::byte* page, bool by_blocks);
  /// A page's `mac` is the exclusive or of this over its blocks.
  uint64_t mac_of_block(size_t offset, const std::byte* block) const;

 private:
  alignas(kBlockBytes) std::array<std::byte, kPageBytes + kBlockBytes> key_{};
};

}  // namespace pagelend
