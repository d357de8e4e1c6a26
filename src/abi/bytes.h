#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace pagelend {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;
using Sha256 = std::array<std::byte, 32>;

/// The daemon's page size. The core asks Memory::page_bytes(), so a simulation can use less.
inline constexpr size_t kPageBytes = 8192;

}  // namespace pagelend
