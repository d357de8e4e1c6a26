#pragma once

// The memory through which a process reads lines: parts of pages that it does not have. The agent,
// the daemon and the scouts all include this.

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace pagelend::lines {

/// The name of the files that hold a Window and Seats.
inline constexpr const char* kFileName = "pagelend-lines";

inline constexpr unsigned kLineBits = 8;
inline constexpr size_t kLineBytes = size_t{1} << kLineBits;

/// One bit for each of the kernel's pages, set if the page is absent and has content elsewhere. It
/// is a hint: a load that finds a bit wrongly clear takes the ordinary fault.
struct AbsenceMap {
  static constexpr unsigned kPageBits = 12;
  /// A leaf covers one aligned gigabyte of addresses.
  static constexpr unsigned kLeafBits = 30;
  static constexpr unsigned kAddressBits = 47;
  static constexpr size_t kPagesOfLeaf = size_t{1} << (kLeafBits - kPageBits);
  static constexpr size_t kLeaves = 2048;

  static size_t entry_of(uint64_t address) {
    return address % (uint64_t{1} << kAddressBits) >> kLeafBits;
  }
  size_t bit_of(uint64_t address) const {
    return directory[entry_of(address)].load(std::memory_order_relaxed) * kPagesOfLeaf +
           (address >> kPageBits) % kPagesOfLeaf;
  }
  bool is_absent(uint64_t address) const {
    const size_t bit = bit_of(address);
    return (words[bit / 64].load(std::memory_order_relaxed) >> bit % 64 & 1U) != 0;
  }

  /// The leaf of each gigabyte. Leaf 0 is all clear.
  std::array<std::atomic<uint16_t>, size_t{1} << (kAddressBits - kLeafBits)> directory;
  std::array<std::atomic<uint64_t>, kLeaves * kPagesOfLeaf / 64> words;
};

/// A set-associative cache of lines. A way's tag changes before its bytes do and does not recur, so
/// a reader that sees the same tag before and after its copy has the right bytes.
struct LineCache {
  static constexpr size_t kWays = 8;
  static constexpr size_t kMaxLines = size_t{1} << 17U;
  /// A tag is the line's number, followed by this many bits that count the way's contents. An empty
  /// way has the number 0, and one whose line is still to come has the top bit too.
  static constexpr unsigned kTurnBits = 63 - (AbsenceMap::kAddressBits - kLineBits);
  static constexpr uint64_t kAwaited = uint64_t{1} << 63U;

  static bool can_have(uint64_t line) { return line != 0 && line < kAwaited >> kTurnBits; }

  /// The first way of the line's set. The lines of one page have neighbouring sets.
  static size_t set_of(uint64_t line, size_t lines) {
    const uint64_t scattered = (line >> 4U) * 0x9e3779b97f4a7c15ULL >> 40U;
    return (scattered + line % 16) * kWays & (lines - 1) % kMaxLines;
  }

  /// A power of two.
  alignas(64) std::atomic<uint32_t> lines;
  alignas(64) std::array<std::atomic<uint64_t>, kMaxLines> tags;
  /// Readers copy whole words, and so may read a little of the line after the last.
  alignas(4096) std::array<std::array<std::byte, kLineBytes>, kMaxLines + 1> bytes;
};

/// A load that may have been replaced by a jump to a stub. No byte beyond the load's own changes.
struct Patch {
  static constexpr size_t kMaxBytes = 15;
  static constexpr size_t kJumpBytes = 5;

  /// They lie within one of the kernel's pages.
  size_t changed_bytes() const { return std::min<size_t>(length, kJumpBytes + skippable); }
  /// The bytes that it may depend on. A short load's jump ends in the code that follows.
  size_t span() const { return length < kJumpBytes + skippable ? length + kJumpBytes - 1 : length; }

  uint64_t address = 0;
  uint8_t length = 0;
  /// Its idle prefixes, which a branch may skip. The jump comes after them.
  uint8_t skippable = 0;
  std::array<uint8_t, kMaxBytes> original{};
  std::array<uint8_t, kMaxBytes> patched{};
};

/// The daemon alone can write this. It is a sparse file, of which only the used parts take memory.
struct Window {
  static constexpr size_t kMaxPatches = 128;

  std::span<const Patch> known_patches() const { return std::span(patches).first(patch_count); }

  /// While it is 0, the mappings may have changed unknown to the cache, and no line may be used.
  alignas(64) std::atomic<uint32_t> is_current;
  /// While it is 0, the daemon does not look at the seats.
  alignas(64) std::atomic<uint32_t> is_listening;
  /// Patches are only added, and each before its code is changed.
  alignas(64) std::atomic<uint32_t> patch_count;
  std::array<Patch, kMaxPatches> patches;
  alignas(4096) AbsenceMap map;
  LineCache cache;
};

/// A thread just before a load. The general registers are in the order of their encoding.
struct Registers {
  std::array<uint64_t, 16> general;
  uint64_t rip;
  uint64_t flags;
};

/// A stub writes nothing on the program's stack, which may have no room. It keeps the registers
/// that it needs in one of these, in the thread's own storage.
using Scratch = std::array<uint64_t, 4>;

/// The top of one of the agent's stacks, which a stub takes to call the agent.
struct StackTop {
  uint64_t is_taken;
  uint64_t programs_stack_pointer;
};

/// What a stub puts on that stack for the agent, which copies the load's bytes into `operand`.
struct StubFrame {
  static constexpr size_t kMaxOperandBytes = 32;

  Registers registers;
  std::array<std::byte, kMaxOperandBytes + sizeof(uint64_t)> operand;
};

/// Where one thread asks for a line. Everything here is a hint.
struct Seat {
  enum class Wait : uint32_t { over, awake, asleep };

  /// The thread's fs base, or 0 if the seat is free.
  alignas(64) std::atomic<uint64_t> owner;
  /// A futex, on which the thread waits until the daemon says that it is over.
  std::atomic<Wait> wait;
  /// As the process numbers it.
  int32_t thread;
  uint64_t address;
  Registers registers;
};

/// The job writes this, so nobody trusts it.
struct Seats {
  static constexpr size_t kCount = 256;

  /// A bit for each seat.
  struct Bell {
    void set(size_t seat) { words[seat / 64] |= uint64_t{1} << seat % 64; }
    /// Clears the bits that are set, and visits their seats. False if there is none.
    bool take(auto visit) {
      bool was_set = false;
      for (size_t first = 0; auto& word : words) {
        for (uint64_t bits = word != 0 ? word.exchange(0) : 0; bits != 0; bits &= bits - 1) {
          visit(first + std::countr_zero(bits));
          was_set = true;
        }
        first += 64;
      }
      return was_set;
    }

    std::array<std::atomic<uint64_t>, kCount / 64> words;
  };

  /// The seats that have a new request.
  Bell rung;
  /// Set by the agent: the program is about to change its code, or to make or load some.
  std::atomic<uint32_t> wants_end;
  std::array<Seat, kCount> seats;

  /// Lines that have been read at least once. Only the first way of each set counts, for all of
  /// them.
  alignas(64) std::atomic<uint64_t> lines_used;
  /// The low bits of the tag that was last counted for each set.
  alignas(64) std::array<std::atomic<uint16_t>, LineCache::kMaxLines / LineCache::kWays> counted;
};

/// Where these lie in a process, from the address that its agent has reserved for them.
struct Layout {
  /// It covers all of this file. An agent of another version than its daemon gets no lines.
  static constexpr uint64_t kVersion = 5;

  /// Far from where the kernel puts mappings, so that the window seldom takes a place that the
  /// program means to map.
  static constexpr uintptr_t kBase = uintptr_t{0x2a5d} << 32U;

  /// The agent's own memory comes first. Fork leaves the child zeros in its first page. The rest is
  /// stacks, on which a handler that ends the process may run, and fork.
  static constexpr size_t kStacks = 4096;
  static constexpr size_t kStackCount = 256;
  static constexpr size_t kStackBytes = size_t{32} << 10U;
  static constexpr size_t kOwnBytes = kStacks + kStackCount * kStackBytes;
  static constexpr size_t kSeats = kOwnBytes;
  static constexpr size_t kWindow = kSeats + (sizeof(Seats) + 4095) / 4096 * 4096;
  static constexpr size_t kBytes = kWindow + sizeof(Window);
  /// Each stub has a mapping of this size, which starts at the page of its first byte.
  static constexpr size_t kStubMappingBytes = 8192;
};

}  // namespace pagelend::lines
