#pragma once

#include <cstddef>

namespace pagelend {

inline constexpr size_t kCacheLine = 64;

}  // namespace pagelend
