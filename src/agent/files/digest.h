#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace pagelend::agent {

inline uint64_t mixed(uint64_t digest, uint64_t word) {
  const auto product = __uint128_t{digest ^ word} * 0x9e3779b97f4a7c15U;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64U);
}

/// That of a range of a file is the sum of its parts', however it is divided. It finds accidents,
/// and not forgeries.
using Digest = __uint128_t;
Digest digest_of(std::span<const std::byte> bytes, uint64_t offset);

}  // namespace pagelend::agent
