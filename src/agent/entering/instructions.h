#pragma once

// Finds the instructions that lead up to a `syscall`. Zydis needs the C library, which a static
// program does not lend us, and little more than the instructions' lengths matters here.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace pagelend::agent {

using Code = std::span<const uint8_t>;

struct Instruction {
  enum class Flow : uint8_t { goes_on, may_branch, leaves };

  /// Zero for what is no instruction, or none that programs use.
  uint8_t bytes = 0;
  /// Where its opcode starts, behind any prefixes.
  uint8_t opcode_at = 0;
  /// Where it has a distance from its own end to an operand, or zero.
  uint8_t distance_at = 0;
  Flow flow = Flow::goes_on;
};

/// The one at the start of `code`.
Instruction decode(Code code);

/// That of a jump which reaches any stub.
inline constexpr size_t kJumpBytes = 5;

struct Site {
  /// The call's number, if the instructions before it load a constant.
  std::optional<uint32_t> number;
  /// So many bytes before the `syscall` can run at another address, and a jump can take the place
  /// of the first of them. Zero if that is not certain.
  size_t movable_bytes = 0;
  /// Where it comes from another register: the last constant that the code before has put there.
  uint32_t likely_number = 0;
  /// It is the one by which Go makes any call.
  bool is_gos = false;
};

/// `at` is the offset of the bytes of a `syscall` in a section of code. Nothing if they are
/// surely part of another instruction.
std::optional<Site> site_at(Code section, size_t at);

}  // namespace pagelend::agent
