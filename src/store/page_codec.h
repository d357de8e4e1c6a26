#pragma once

#include "core/base/types.h"

namespace pagelend {

/// Compresses pages with LZ4, either as they are or with the bytes of each rank in their 8-byte
/// words together, which suits pointers and integers. It learns which way does better.
class PageCodec {
 public:
  /// Gives the bytes written to `out`, or 0 if it has too few.
  size_t compress(Bytes page, MutableBytes out);
  /// `packed` starts with what `compress` wrote. False if that has been damaged.
  [[nodiscard]] static bool expand(Bytes packed, std::span<std::byte, kPageBytes> page);

 private:
  uint32_t pages_ = 0;
  /// The bytes that grouping has lately saved.
  int64_t saved_by_grouping_ = 0;
};

}  // namespace pagelend
