#include "agent/entering/instructions.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <string_view>

namespace pagelend::agent {
namespace {

using Flow = Instruction::Flow;

// What follows each opcode: nothing (0), a ModRM (m), a byte (b), a word or doubleword (z), both of
// those (B, Z), or both for `test` alone (t, T). A whole register's worth (v), an address (a), a
// short or long distance (j, J). Nothing, and it does not go on (!). A prefix (p), REX (r), VEX or
// EVEX (V), and an escape (x). A dot is invalid, privileged or so rare that it suggests a table.
constexpr std::string_view kOneByte =
    "mmmmbz..mmmmbz.xmmmmbz..mmmmbz..mmmmbzp.mmmmbzp.mmmmbzp.mmmmbzp."
    "rrrrrrrrrrrrrrrr0000000000000000..VmppppzZbB....jjjjjjjjjjjjjjjj"
    "BZ.Bmmmmmmmmmmmm0000000000.00000aaaa0000bz000000bbbbbbbbvvvvvvvv"
    "BB.!VVBZ.0..!j..mmmm....mmmmmmmmjjjj....JJ.j....p.pp!0tT00..00mm";
constexpr std::string_view kAfterEscape =
    ".m...!.....!.m..mmmmmmmmmmmmmmmm........mmmmmmmm.0......x.x....."
    "mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmBBBBmmm0mmmmmmmm"
    "JJJJJJJJJJJJJJJJmmmmmmmmmmmmmmmm..0mBm.....mBmmmmmmmmmmmmmBmmmmm"
    "mmBmBBBm00000000mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmm.";
static_assert(kOneByte.size() == 256 && kAfterEscape.size() == 256);

constexpr size_t kLongestBytes = 15;

class Reader {
 public:
  explicit Reader(Code code) : code_(code) {}

  Instruction read() {
    for (; kOneByte[peek()] == 'p'; ++at_) {
      has_word_ |= peek() == 0x66;
      has_short_address_ |= peek() == 0x67;
    }
    if (kOneByte[peek()] == 'r') is_wide_ = (take() & 8U) != 0;
    found_.opcode_at = at_;
    const unsigned opcode = take();
    const char form = form_of(opcode);
    const unsigned extension = peek() >> 3U & 7U;
    // Zeros are padding or a table, and the other is AMD's XOP.
    if (form == '.' || form == 'p' || form == 'r' || (opcode == 0 && peek() == 0) ||
        (opcode == 0x8f && extension != 0)) {
      return {};
    }
    const bool starts_transaction = opcode == 0xc7 && extension == 7;
    if (form == 'j' || form == 'J' || starts_transaction) found_.flow = Flow::may_branch;
    if (form == '!' || opcode == 0xe8 || opcode == 0xe9 || opcode == 0xeb || opcode == 0xcd ||
        (opcode == 0xff && extension >= 2 && extension <= 5)) {
      found_.flow = Flow::leaves;
    }
    if (form == 'm' || form == 'B' || form == 'Z' || form == 't' || form == 'T') skip_operand();
    at_ += immediate_bytes(form, extension);
    found_.bytes = at_;
    return at_ <= std::min(code_.size(), kLongestBytes) ? found_ : Instruction{};
  }

 private:
  unsigned peek() const { return at_ < std::min(code_.size(), kLongestBytes) ? code_[at_] : 0; }
  unsigned take() {
    const unsigned byte = peek();
    ++at_;
    return byte;
  }

  char form_of(unsigned opcode) {
    if (kOneByte[opcode] == 'x') {
      const unsigned second = take();
      return kAfterEscape[second] != 'x' ? kAfterEscape[second] : form_in(second == 0x38 ? 2 : 3);
    }
    if (kOneByte[opcode] != 'V') return kOneByte[opcode];
    const unsigned map = opcode == 0xc5 ? 1 : peek() & (opcode == 0xc4 ? 31U : 7U);
    at_ += opcode == 0x62 ? 3 : 0xc6 - opcode;
    return form_in(map);
  }

  char form_in(unsigned map) {
    const char form = kAfterEscape[take()];
    if (map == 1) return form == 'm' || form == '0' || form == 'B' ? form : '.';
    return map < 7 ? "..mB.mm"[map] : '.';
  }

  void skip_operand() {
    const unsigned mode = peek() >> 6U;
    unsigned base = take() & 7U;
    if (mode == 3) return;
    if (mode == 0 && base == 5) found_.distance_at = at_;
    if (base == 4) base = take() & 7U;
    if (mode == 1) ++at_;
    if (mode == 2 || (mode == 0 && base == 5)) at_ += 4;
  }

  size_t immediate_bytes(char form, unsigned extension) const {
    const size_t usual = has_word_ && !is_wide_ ? 2 : 4;
    // clang-format off
    switch (form) {
      case 'b': case 'B': case 'j': return 1;
      case 'z': case 'Z': return usual;
      case 't': return extension < 2 ? 1 : 0;
      case 'T': return extension < 2 ? usual : 0;
      case 'v': return is_wide_ ? 8 : usual;
      case 'a': return has_short_address_ ? 4 : 8;
      case 'J': return 4;
      default: return 0;
    }
    // clang-format on
  }

  Code code_;
  size_t at_ = 0;
  bool has_word_ = false;
  bool has_short_address_ = false;
  bool is_wide_ = false;
  Instruction found_;
};

// mold puts zeros between functions. Up to where the next may start, they count as one instruction.
Instruction decode_or_skip(Code code) {
  constexpr size_t kAlignment = 16;
  const size_t bytes = kAlignment - reinterpret_cast<uintptr_t>(code.data()) % kAlignment;
  if (bytes > code.size() || std::ranges::any_of(code.first(bytes), std::identity()))
    return decode(code);
  return {.bytes = static_cast<uint8_t>(bytes), .flow = Flow::leaves};
}

// A stripped program does not say where its instructions start. But one starts in any 15 bytes, so
// all 15 readings are followed, until the only one that is left must be the true one. This gives
// where that is, for the last stretch before `at` that has nothing but instructions.
size_t sure_start(Code section, size_t at) {
  constexpr size_t kReach = 320;
  constexpr uint32_t kAnywhere = (1U << kLongestBytes) - 1;
  size_t place = at - std::min(at, kReach);
  size_t sure = place == 0 ? 0 : at + 1;
  // A bit for each reading, by its distance from `place`.
  for (uint32_t readings = place == 0 ? 1 : kAnywhere; place < at; ++place, readings >>= 1U) {
    if ((readings & 1U) == 0) continue;
    if (readings == 1) sure = std::min(sure, place);
    const size_t bytes = decode_or_skip(section.subspan(place)).bytes;
    if (bytes == 0 && readings == 1) sure = at + 1;
    readings |= bytes == 0 && readings == 1 ? kAnywhere << 1U : 1U << bytes;
  }
  return sure;
}

/// Follows moves into the registers, in the order of the code and whatever branches there are.
struct Registers {
  void follow(Code code, Instruction instruction);

  std::array<uint32_t, 16> last_constants{};
  /// What has last been put into %rax.
  enum class Load : uint8_t { nothing, constant, variable } number = Load::nothing;
};

void Registers::follow(Code code, Instruction instruction) {
  const unsigned prefix = instruction.opcode_at > 0 ? code[instruction.opcode_at - 1] : 0x40;
  const Code rest = code.first(instruction.bytes).subspan(instruction.opcode_at);
  if (instruction.flow == Flow::leaves) number = Load::nothing;
  if (rest.size() < 2 || (prefix & 0xf0U) != 0x40) return;
  const auto put = [this](unsigned name, uint32_t value, Load load) {
    last_constants[name] = value;
    if (name == 0) number = load;
  };
  const auto constant_in = [](Code bytes) {
    uint32_t value = 0;
    std::memcpy(&value, bytes.data(), std::min(bytes.size(), sizeof value));
    return value;
  };
  const unsigned opcode = rest[0];
  const bool has_two = rest[1] >= 0xc0;
  const unsigned first = (prefix & 1U) << 3U | (rest[1] & 7U);
  const unsigned second = (prefix & 4U) << 1U | (rest[1] >> 3U & 7U);
  if ((opcode & 0xf8U) == 0xb8 || opcode == 0xb0)
    put((prefix & 1U) << 3U | (opcode & 7U), constant_in(rest.subspan(1)), Load::constant);
  if (opcode == 0xc7 && has_two) put(first, constant_in(rest.subspan(2)), Load::constant);
  if (opcode == 0x31 && has_two && first == second) put(first, 0, Load::constant);
  if (opcode == 0x89 && has_two) put(first, last_constants[second], Load::variable);
  if (opcode == 0x8b || opcode == 0x63)
    put(second, has_two ? last_constants[first] : 0, Load::variable);
}

// Go's function for any call starts with these, which are too short to take a jump one by one.
// Nothing leads between them.
constexpr uint8_t kMovesOfGo[] = {0x49, 0x89, 0xf2, 0x48, 0x89, 0xfa,
                                  0x48, 0x89, 0xce, 0x48, 0x89, 0xdf};
// The calls of musl and glibc that can be cancelled start with these. The signal's handler asks
// whether the thread is just there, so it must not be in a stub. None of them is about memory.
constexpr uint8_t kCancellable[] = {0x49, 0x89, 0xfb, 0x48, 0x89, 0xf0};

/// The offset to which the instruction at `place` leads, if it is a direct call.
std::optional<size_t> called_at(Code section, size_t place) {
  int32_t distance = 0;
  if (place + kJumpBytes > section.size() || section[place] != 0xe8) return std::nullopt;
  std::memcpy(&distance, &section[place + 1], sizeof distance);
  return place + kJumpBytes + distance;
}

// Before 2.41, glibc has such a call between one to a function that allows cancelling at any
// instruction, and one to its neighbour, which ends that. The unwinder knows no stub, and would
// skip the thread's destructors.
bool allows_cancelling(Code section, size_t from, size_t at) {
  constexpr size_t kReach = 48;
  constexpr size_t kNeighbourBytes = 256;
  std::optional<size_t> before;
  for (size_t bytes = 1; bytes > 0 && from < std::min(at + kReach, section.size()); from += bytes) {
    const std::optional<size_t> called = called_at(section, from);
    if (called && from > at) return before && *called - *before - 1 < kNeighbourBytes;
    if (called) before = called;
    bytes = decode_or_skip(section.subspan(from)).bytes;
  }
  return false;
}

}  // namespace

Instruction decode(Code code) { return Reader(code).read(); }

// Only one instruction is replaced, so a jump to a later one still finds it, and makes a raw call.
std::optional<Site> site_at(Code section, size_t at) {
  constexpr size_t kMostMovedBytes = 48;
  // Less may be a table that happens to read as instructions.
  constexpr size_t kLeastCodeBytes = 96;
  Site site;
  const size_t sure = sure_start(section, at);
  if (sure != 0 && sure + kLeastCodeBytes > at) return site;
  Registers registers;
  bool is_cancellable = false;
  size_t place = sure;
  for (Instruction next; place < at; place += next.bytes) {
    const Code code = section.subspan(place);
    next = decode_or_skip(code);
    registers.follow(code, next);
    if (next.bytes >= kJumpBytes) site.movable_bytes = at - place;
    // A byte of padding and the function behind it can read as one `add`.
    if (next.flow != Flow::goes_on || code[0] == 0) site.movable_bytes = 0;
    is_cancellable |= std::ranges::mismatch(kCancellable, code).in1 == std::end(kCancellable);
    is_cancellable &= next.flow != Flow::leaves;
    if (std::ranges::equal(code.first(at - place), kMovesOfGo) &&
        reinterpret_cast<uintptr_t>(code.data()) % 16 == 0) {
      return Site{.movable_bytes = sizeof kMovesOfGo, .is_gos = true};
    }
  }
  if (place != at) return std::nullopt;
  site.likely_number = registers.last_constants[0];
  if (registers.number == Registers::Load::constant) site.number = site.likely_number;
  if (site.number == SYS_futex) is_cancellable |= allows_cancelling(section, sure, at);
  if (registers.number == Registers::Load::nothing || is_cancellable ||
      site.movable_bytes > kMostMovedBytes)
    site.movable_bytes = 0;
  return site;
}

}  // namespace pagelend::agent
