#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "abi/span.h"
#include "ahead/registers.h"
#include "ahead/sighting.h"

namespace pagelend::ahead {

/// As many of these are used, and as much of each, as the processor has.
struct VectorRegisters {
  std::array<std::array<std::byte, 64>, 32> data{};
  std::array<uint64_t, 8> masks{};
  uint32_t control = 0x1f80;
};

/// Memory is looked up, and copied when it is written, in aligned lines of this size.
inline constexpr unsigned kLineBits = 10;
inline constexpr uint64_t kLineBytes = uint64_t{1} << kLineBits;

inline uint64_t line_of(uint64_t address) { return address & ~(kLineBytes - 1); }

/// Says where translated code finds the line at `address`: in its place, or in the span.
struct alignas(32) LineSlot {
  static constexpr uint64_t kNoLine = uint64_t{1} << 63U;

  uint64_t address = kNoLine;
  /// The same, once the line has been written.
  uint64_t written_address = kNoLine;
  /// The span is aligned to 4 GiB, so the low half of this is a copy's offset there.
  uint64_t place = 0;
};
using LineTable = std::array<LineSlot, 4096>;

inline constexpr size_t kMaxStrands = 65;
inline constexpr size_t kMaxCopies = 16384;

/// Says at which slot translated code finds the target of a return or an indirect jump. Two share a
/// place in the table, or a loop with two such targets would leave translated code each time round.
struct JumpSlot {
  uint64_t rip = LineSlot::kNoLine;
  uint64_t slot = 0;
};
using JumpTable = std::array<std::array<JumpSlot, 2>, 1024>;
inline constexpr uint32_t kJumpFactor = 0x61c88647;
inline constexpr unsigned kJumpShift = 22;

inline size_t place_of_jump(uint32_t rip) { return rip * kJumpFactor >> kJumpShift; }

/// The addresses that patched loads have read in blind runs. New ones overwrite the oldest.
struct ProbeLog {
  uint64_t count = 0;
  /// It is not cleared, so it takes no memory in a scout that never runs blind.
  std::array<uint64_t, size_t{1} << 13U> addresses;
};

/// The addresses of the patched loads and stores. In a run that waits, those may find a line that
/// the node has fetched. Translated code does not depend on them, so it outlasts a new patch.
struct PatchedSet {
  /// Where the address is, or else a 0.
  [[gnu::always_inline]] uint64_t& place_of(uint64_t address) {
    size_t place = address % kFirstPlaces;
    while (place + 1 < places.size() && places[place] != address && places[place] != 0) ++place;
    return places[place];
  }

  static constexpr size_t kFirstPlaces = 512;
  std::array<uint64_t, kFirstPlaces + 128> places{};
};

/// Why translated code stopped. `Registers::rip` says where the program stands or goes next. The
/// runtime serves those up to `none` itself, unless memory is lacking, and goes on at `resume`.
enum class ExitKind : uint8_t {
  read,      ///< Register `operand` has an address that is not in the line table.
  write,     ///< The same, for a store.
  copy,      ///< `rep movs` of `size` bytes an element, or one `movs` if `operand` is 0.
  fill,      ///< The same for `stos`.
  stand_in,  ///< The start of the function that `operand` names, as a StandIn.
  none,
  branch,  ///< A direct branch that is not linked yet. `resume` is its number, and rip is not set.
  jump,    ///< An indirect branch that is not in the jump table, or no fuel is left.
  call,    ///< A watched call, which has pushed its return address.
  system_call,  ///< `rip` is the address after it.
  refused,      ///< An instruction that a scout does not run.
};

enum class StandIn : uint8_t {
  malloc,
  calloc,
  realloc,
  free,
  memalign,
  posix_memalign,
  clock,
  nothing
};

struct Exit {
  ExitKind kind = ExitKind::refused;
  uint8_t operand = 0;
  uint16_t size = 0;
};

/// All that one strand has of its own, apart from memory and its vectors.
struct Processor {
  /// Its flags are as `lahf` and `seto` leave them in ax.
  Registers registers;
  Exit exit;
  /// A slot of the verifier's table.
  uint32_t resume = 0;
  /// A value on its way from memory to memory, or a detail of an exit.
  uint64_t value = 0;
  /// A call exits if it leaves the stack pointer at this address or above.
  uint64_t watch = UINT64_MAX;
  /// The program's values of the registers that translated code has borrowed.
  std::array<uint64_t, kRegisterCount> borrowed{};
};

/// How a strand's turn has ended.
struct Outcome {
  int64_t fuel = 0;
  /// What that was when a missing page last read as zeros, or 0.
  int64_t fuel_at_zeros = 0;
  uint64_t lacking = 0;
};

/// A strand between its turns. There is an array of these at Span::kStrands.
struct SavedStrand : Processor {
  Outcome outcome;
  alignas(64) VectorRegisters vectors;
};
static_assert(Span::kStrands + kMaxStrands * sizeof(SavedStrand) <= Span::kHeaps);

/// Where each strand has its copy of the thread's stack.
struct StackPlaces {
  static constexpr uint64_t kBytesBelow = 768 << 10;
  static constexpr uint64_t kBytesAbove = 192 << 10;
  /// Not a power of two, so that the strands' frames spread over the processor's caches.
  static constexpr uint64_t kStride = kBytesBelow + kBytesAbove + 3 * kSmallPageBytes;
  static_assert(kMaxStrands * kStride <= Span::kEndOfStacks - Span::kStacks);

  [[gnu::always_inline]] bool has(size_t strand, uint64_t address) const {
    return address - bottom < tops[strand] - bottom;
  }
  /// The offset in the span.
  [[gnu::always_inline]] uint64_t at(size_t strand, uint64_t address) const {
    return Span::kStacks + strand * kStride + (address - bottom);
  }

  /// The program's addresses, at the starts of lines.
  uint64_t bottom = 0;
  std::array<uint64_t, kMaxStrands> tops{};
};

/// What the runtime is to do when it is next entered. ShadowMemory has their meanings.
struct Order {
  enum class Kind : uint8_t { start, split, end, access, run };

  Kind kind = Kind::start;
  uint64_t strand = 0;
  uint64_t first = 0;
  uint64_t second = 0;
  uint64_t third = 0;
  /// Set by the runtime: how many sightings there were before it.
  uint64_t sightings = 0;
};

/// The part of the span that a scout shares with its runner. The job could write here, so the scout
/// follows no pointer that it finds.
struct MachineState : Processor {
  /// Counts down at backward and indirect branches, so that translated code always comes back.
  int64_t fuel = 0;
  /// In translated code the stack pointer is an offset in the span: the program's, less this.
  uint64_t stack_bias = 0;
  uint64_t negated_bias = 0;
  /// `watch` as such an offset.
  uint64_t watched_offset = 0;
  /// Where the runtime's returns keep a register.
  uint64_t spilled = 0;

  // The scout sets these.
  uint64_t span = 0;
  uint32_t copies = 0;
  bool waits = false;
  /// The runtime is to look again whether pages are present, and to ask again.
  bool forgets_lines = false;
  bool forgets_answers = false;
  uint32_t order_count = 0;
  std::array<Order, 32> orders;
  StackPlaces stacks;
  PatchedSet patched;
  /// Where calls return to that need no exit although they are watched.
  std::array<uint64_t, 127> passed_sites{};
  /// Numbers of pages, as far as a small table remembers.
  std::array<uint64_t, 256> given_up{};

  // And the runtime these.
  uint32_t orders_begun = 0;
  /// The offset of the vectors of the strand whose turn it is, or 0.
  uint32_t vectors = 0;
  /// That of the last order.
  uint32_t result = 0;
  uint32_t is_crowded = 0;
  uint64_t lacking = 0;
  int64_t fuel_at_zeros = 0;
  /// If it is not 0, the runtime waits at `asking_slot` to hear whether this address is present.
  uint64_t asked = 0;
  uint32_t asking_slot = 0;
  uint32_t answer = 0;
  uint32_t sighting_count = 0;
  std::array<Sighting, 1024> sightings;

  LineTable lines;
  JumpTable jumps;
  /// What is read in place of a missing page, and by a patched load in a blind run.
  alignas(64) std::array<std::byte, kLineBytes> zeros{};
  ProbeLog probes;
};
static_assert(Span::kState + sizeof(MachineState) <= Span::kStrands);

}  // namespace pagelend::ahead
