#pragma once

// A process's machine code in a simple form, which its waiting threads interpret to find their next
// misses. The daemon translates it as they ask for it. Everything here is a hint.

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace pagelend::lines {

/// The interpreter's registers. The general ones come first, in the order of their encoding.
struct Reg {
  static constexpr uint8_t kAx = 0;
  static constexpr uint8_t kDx = 2;
  static constexpr uint8_t kSp = 4;
  static constexpr uint8_t kBp = 5;
  static constexpr uint8_t kZero = 16;
  /// Its value is never known.
  static constexpr uint8_t kUnknown = 17;
  static constexpr uint8_t kFsBase = 18;
  /// Results that nobody reads go here.
  static constexpr uint8_t kNowhere = 19;
  static constexpr uint8_t kFirstTemporary = 20;
  /// Each of 32 vector registers has this many words from here on.
  static constexpr uint8_t kFirstVector = 32;
  static constexpr uint8_t kVectorWords = 4;
};

/// The status flags, as bits of a number from 0 to 15.
struct Flags {
  static constexpr unsigned kCarry = 1;
  static constexpr unsigned kZero = 2;
  static constexpr unsigned kSign = 4;
  static constexpr unsigned kOverflow = 8;
};

/// One step. Its operands are register `a`, and the sum of `constant` and register `b`, shifted
/// left by `scale`. An address is the sum of both. As in the processor, a result of one or two
/// bytes leaves the rest of register `to` as it was.
struct Op {
  enum class Kind : uint8_t {
    stop,
    sum,
    load,
    /// It is a patched load's, so that a line is enough for it.
    load_line,
    /// It stores register `to`.
    store,
    /// The low `detail` bytes of `a`, extended.
    zero_extend,
    sign_extend,
    /// If the flags meet the condition, these give the second operand, or go on at the op that
    /// `constant` numbers.
    select,
    branch,
    /// To the machine code at the address.
    jump,
    multiply_high,
    multiply_high_signed,
    divide,
    divide_signed,
    swap_bytes,
    rotate_left,
    // These set the flags if `detail` is not 0.
    add,
    subtract,
    bit_and,
    bit_or,
    bit_xor,
    shift_left,
    shift_right,
    shift_right_signed,
    multiply,
    count_ones,
    count_trailing_zeros,
    count_leading_zeros,
    test_bit,
  };

  Kind kind = Kind::stop;
  uint8_t bytes = 8;
  uint8_t to = Reg::kNowhere;
  uint8_t a = Reg::kZero;
  uint8_t b = Reg::kZero;
  uint8_t scale = 0;
  /// A condition has a bit for each value of the flags that meets it.
  uint16_t detail = 0;
  int64_t constant = 0;
};

struct Program {
  static constexpr size_t kMaxOps = size_t{1} << 16U;
  static constexpr unsigned kOpBits = 16;
  static constexpr size_t kEntries = size_t{1} << 13U;
  /// An address has one of this many neighbouring entries.
  static constexpr size_t kEntryWays = 8;

  static size_t entry_of(uint64_t address, size_t way) {
    return ((address * 0x9e3779b97f4a7c15ULL >> 40U) + way) % kEntries;
  }
  /// The op that stands for the instruction at which a block starts.
  std::optional<size_t> find(uint64_t address) const {
    for (size_t way = 0; way < kEntryWays; ++way) {
      const uint64_t entry = entries[entry_of(address, way)].load(std::memory_order_acquire);
      if (entry >> kOpBits == address && entry != 0) return entry % kMaxOps;
    }
    return std::nullopt;
  }

  /// It is 0 once no more code will be translated.
  std::atomic<uint32_t> has_room;
  /// Each is an address followed by the number of its op, or 0.
  std::array<std::atomic<uint64_t>, kEntries> entries;
  std::array<Op, kMaxOps> ops;
};

}  // namespace pagelend::lines
