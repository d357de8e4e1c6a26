#pragma once

#include <xxhash.h>

#include "core/base/types.h"

namespace pagelend {

/// Finds damage on disk. It is no defence against forgery; only the daemon can write its store.
inline uint64_t checksum(Bytes bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace pagelend
