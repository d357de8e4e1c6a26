#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "ahead/registers.h"

namespace pagelend::ahead {

/// As many of these are used, and as much of each, as the processor has.
struct VectorRegisters {
  std::array<std::array<std::byte, 64>, 32> data{};
  std::array<uint64_t, 8> masks{};
  uint32_t control = 0x1f80;
};

/// The job's memory is copied in aligned lines of this size.
inline constexpr unsigned kLineBits = 10;
inline constexpr uint64_t kLineBytes = uint64_t{1} << kLineBits;

inline uint64_t line_of(uint64_t address) { return address & ~(kLineBytes - 1); }

/// Says where translated code finds the copy of the line at `address`.
struct alignas(32) LineSlot {
  static constexpr uint64_t kNoLine = uint64_t{1} << 63U;

  uint64_t address = kNoLine;
  /// The same, once the line has been written.
  uint64_t written_address = kNoLine;
  std::byte* copy = nullptr;
};
using LineTable = std::array<LineSlot, 4096>;

inline constexpr size_t kMaxStrands = 65;

/// Says where translated code finds the target of a return or an indirect jump. Two share a place
/// in the table, or a loop with two such targets would leave translated code each time round.
struct JumpSlot {
  uint64_t rip = LineSlot::kNoLine;
  const uint8_t* code = nullptr;
};
using JumpTable = std::array<std::array<JumpSlot, 2>, 1024>;

/// The addresses that patched loads have read in blind runs. New ones overwrite the oldest.
struct ProbeLog {
  uint64_t count = 0;
  /// It is not cleared, so it takes no memory in a scout that never runs blind.
  std::array<uint64_t, size_t{1} << 13U> addresses;
};

/// Why translated code stopped. `Registers::rip` says where the program stands or goes next.
enum class ExitKind : uint8_t {
  read,    ///< Register `operand` has an address that is not in the line table. Resume afterwards.
  write,   ///< The same, for a store.
  branch,  ///< A direct branch that is not linked yet. `resume` is the end of its jump, and `value`
           ///< is its other way or 0.
  jump,    ///< An indirect branch that is not in the jump table, or no fuel is left.
  copy,    ///< `rep movs` of `size` bytes an element, or one `movs` if `operand` is 0.
  fill,    ///< The same for `stos`.
  stand_in,     ///< The start of a function that `StandIns` replaces, which `operand` names.
  call,         ///< A watched call of `value`, which has pushed its return address.
  system_call,  ///< `rip` is the address after it.
  refused,      ///< An instruction that a scout does not run.
};

struct Exit {
  ExitKind kind = ExitKind::refused;
  uint8_t operand = 0;
  uint16_t size = 0;
};

/// All that one strand has of its own, apart from memory.
struct Processor {
  alignas(64) VectorRegisters vectors;
  Registers registers;
  Exit exit;
  uint64_t resume = 0;
  /// A value on its way from memory to memory, or a detail of an exit.
  uint64_t value = 0;
  /// A call exits if it leaves the stack pointer at this address or above.
  uint64_t watch = UINT64_MAX;
  /// The program's values of the registers that translated code has borrowed.
  std::array<uint64_t, kRegisterCount> borrowed{};
};

/// Everything that translated code reads and writes, apart from lines. It lives in the lowest 2 GB,
/// where an instruction can name it without a register.
struct MachineState : Processor {
  /// Counts down at backward and indirect branches, so that translated code always comes back.
  int64_t fuel = 0;
  uint64_t host_stack = 0;
  LineTable lines;
  JumpTable jumps;
  ProbeLog probes;
  /// What a patched load reads in a blind run.
  alignas(64) std::array<std::byte, kLineBytes> zeros{};
  /// Where a patched store writes in one.
  std::array<std::byte, sizeof(uint64_t)> sink{};
};

}  // namespace pagelend::ahead
