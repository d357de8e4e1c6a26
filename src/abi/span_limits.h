#pragma once

// The bounds of a scout's span, which ahead/verifier/rules.h explains.

#include <cstddef>
#include <cstdint>

namespace pagelend::verifier {

/// From the gs base. A store that begins at the last address ends in the final page.
inline constexpr uint64_t kSpanBytes = (uint64_t{1} << 32U) + 4096;
/// The targets of indirect jumps lie in a table just below the gs base, where no store reaches.
inline constexpr size_t kJumpSlots = size_t{1} << 16U;
inline constexpr int64_t kJumpTableBytes = kJumpSlots * sizeof(uint64_t);

}  // namespace pagelend::verifier
