#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace pagelend::agent {

/// SHA-256. The agent can load no library that has it.
std::array<std::byte, 32> own_sha256(std::span<const std::byte> data);
/// The same without the processor's instructions for it.
std::array<std::byte, 32> plain_sha256(std::span<const std::byte> data);

}  // namespace pagelend::agent
