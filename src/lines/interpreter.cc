// The agent has this file too, so it needs nothing but the C library's string functions.

#include "lines/interpreter.h"

#include <bit>
#include <cstring>
#include <utility>

namespace pagelend::lines {
namespace {

using Kind = Op::Kind;
__extension__ using Wide = __int128;
__extension__ using WideUnsigned = unsigned __int128;

constexpr size_t kBlockBytes = sizeof(Interpreter::Block);
/// An op needs at most this many new copies.
constexpr size_t kSpareCopies = 2;

uint64_t ones(size_t count) { return count >= 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1; }

uint64_t read_word(const void* from, size_t bytes) {
  const auto read = [from]<class Word>(Word word) -> uint64_t {
    std::memcpy(&word, from, sizeof word);
    return word;
  };
  if (bytes == 8) return read(uint64_t{});
  if (bytes == 4) return read(uint32_t{});
  return bytes == 2 ? read(uint16_t{}) : read(uint8_t{});
}

void write_word(void* to, size_t bytes, uint64_t word) {
  if (bytes == 8) return void(std::memcpy(to, &word, 8));
  if (bytes == 4) return void(std::memcpy(to, &word, 4));
  bytes == 2 ? std::memcpy(to, &word, 2) : std::memcpy(to, &word, 1);
}

/// How many high bits of a register an operand leaves unused.
unsigned spare_bits(size_t bytes) { return (64 - 8 * bytes) % 64; }

int64_t with_sign(uint64_t bits, unsigned spare) {
  return static_cast<int64_t>(bits << spare) >> spare;
}
uint64_t without_sign(uint64_t bits, unsigned spare) { return bits << spare >> spare; }

unsigned carries(bool carry, bool overflow) {
  return (carry ? Flags::kCarry : 0) | (overflow ? Flags::kOverflow : 0);
}

}  // namespace

void Interpreter::run(const Program& program, const Registers& registers, uint64_t fs_base,
                      Thread& thread) {
  thread_ = &thread;
  start(registers, fs_base);
  const std::optional<size_t> first = program.find(registers.rip);
  if (!first) return thread.lacks_code(registers.rip);
  size_t at = *first;
  while (execute(program, at) && thread.goes_on()) {
  }
}

void Interpreter::start(const Registers& registers, uint64_t fs_base) {
  std::ranges::copy(registers.general, values_.begin());
  values_[Reg::kZero] = 0;
  values_[Reg::kFsBase] = fs_base;
  unknown_.fill(true);
  std::fill_n(unknown_.begin(), Reg::kZero + 1, false);
  unknown_[Reg::kFsBase] = false;
  // The processor has them at bits 0, 6, 7 and 11.
  const uint64_t flags = registers.flags;
  flags_ = (flags & 1U) | (flags >> 5U & 6U) | (flags >> 8U & 8U);
  are_flags_unknown_ = false;
  ++misses_;
  copied_ = 0;
  places_.fill(0);
  readable_.fill(0);
}

// The daemon may replace the program meanwhile, so nothing in an op is trusted.
[[gnu::flatten]] bool Interpreter::execute(const Program& program, size_t& at) {
  for (size_t left = kSliceOps; left > 0; --left) {
    const Op op = program.ops[at++ % Program::kMaxOps];
    if (copied_ + kSpareCopies > copies_.size()) return false;
    const uint64_t a = values_[op.a];
    const uint64_t b = (values_[op.b] << op.scale % 64U) + op.constant;
    Value result{a + b, unknown_[op.a] || unknown_[op.b]};
    const size_t bytes = size_t{1} << std::countr_zero(op.bytes | 8U);
    switch (op.kind) {
      case Kind::stop:
        return false;
      case Kind::sum:
        break;
      case Kind::load:
      case Kind::load_line:
        if (result.is_unknown) break;
        result = load(a + b, bytes, op.kind == Kind::load ? Use::load : Use::load_line);
        break;
      case Kind::store:
        if (!result.is_unknown) store(a + b, bytes, {values_[op.to], unknown_[op.to]});
        continue;
      case Kind::select:
        result =
            (op.detail >> flags_ & 1U) != 0 ? Value{b, unknown_[op.b]} : Value{a, unknown_[op.a]};
        result.is_unknown |= are_flags_unknown_;
        break;
      case Kind::branch:
        if (takes(at, op.detail)) at = op.constant;
        continue;
      case Kind::jump: {
        if (result.is_unknown) return false;
        const std::optional<size_t> next = program.find(a + b);
        if (!next) return thread_->lacks_code(a + b), false;
        at = *next;
        continue;
      }
      default:
        result.bits = compute(op, a, b, result.is_unknown);
    }
    if (bytes < 4) {
      values_[op.to] ^= (values_[op.to] ^ result.bits) & ones(8 * bytes);
    } else {
      values_[op.to] = without_sign(result.bits, spare_bits(bytes));
    }
    unknown_[op.to] = result.is_unknown;
  }
  return true;
}

// Operands are moved to the top of a word, so that a word's carries are theirs.
uint64_t Interpreter::compute(const Op& op, uint64_t a, uint64_t b, bool is_unknown) {
  const unsigned spare = spare_bits(op.bytes);
  const unsigned count = b % (spare == 0 ? 64 : 32);
  const uint64_t high_a = a << spare;
  const uint64_t high_b = b << spare;
  uint64_t high = 0;
  int64_t unused = 0;
  unsigned flags = 0;
  switch (op.kind) {
    case Kind::zero_extend:
      return without_sign(a, spare_bits(op.detail));
    case Kind::sign_extend:
      return with_sign(a, spare_bits(op.detail));
    case Kind::multiply_high:
      return WideUnsigned{high_a} * without_sign(b, spare) >> 64U;
    case Kind::multiply_high_signed:
      return Wide{static_cast<int64_t>(high_a)} * with_sign(b, spare) >> 64U;
    case Kind::divide:
      return high_b == 0 ? 0 : high_a / high_b;
    case Kind::divide_signed:
      return high_b == 0 ? 0 : Wide{with_sign(a, spare)} / with_sign(b, spare);
    case Kind::swap_bytes:
      return __builtin_bswap64(high_a);
    case Kind::rotate_left:
      return spare == 0 ? std::rotl(a, static_cast<int>(count))
                        : std::rotl(static_cast<uint32_t>(a), static_cast<int>(count));
    case Kind::add:
      flags = carries(__builtin_add_overflow(high_a, high_b, &high),
                      __builtin_add_overflow(with_sign(high_a, 0), with_sign(high_b, 0), &unused));
      break;
    case Kind::subtract:
      flags = carries(__builtin_sub_overflow(high_a, high_b, &high),
                      __builtin_sub_overflow(with_sign(high_a, 0), with_sign(high_b, 0), &unused));
      break;
    case Kind::bit_and:
      high = high_a & high_b;
      break;
    case Kind::bit_or:
      high = high_a | high_b;
      break;
    case Kind::bit_xor:
      high = high_a ^ high_b;
      break;
    case Kind::shift_left:
      high = high_a << count;
      break;
    case Kind::shift_right:
      high = without_sign(a, spare) >> count << spare;
      break;
    case Kind::shift_right_signed:
      high = static_cast<uint64_t>(with_sign(a, spare) >> count) << spare;
      break;
    case Kind::multiply:
      high = high_a * b;
      break;
    case Kind::count_ones:
      high = static_cast<uint64_t>(std::popcount(high_a)) << spare;
      break;
    case Kind::count_trailing_zeros:
      high = uint64_t{std::min<unsigned>(std::countr_zero(a), 64 - spare)} << spare;
      break;
    case Kind::count_leading_zeros:
      high = uint64_t{std::min<unsigned>(std::countl_zero(high_a), 64 - spare)} << spare;
      break;
    case Kind::test_bit:
      flags = carries((a >> count & 1U) != 0, false);
      break;
    default:
      break;
  }
  if (op.detail != 0) {
    flags_ = flags | (high == 0 ? Flags::kZero : 0) | (high >> 63U != 0 ? Flags::kSign : 0);
    are_flags_unknown_ = is_unknown;
  }
  return high >> spare;
}

// A loop on unknown data must end, so a branch that is guessed again before anything new has been
// found goes its other way. It never goes a way that it has not gone for real, if it knows one:
// that is an error's.
bool Interpreter::takes(size_t at, uint16_t condition) {
  if (condition == UINT16_MAX) return true;
  Branch& branch = branches_[at % branches_.size()];
  auto& [times_passed, times_taken] = branch.times_gone;
  if (!are_flags_unknown_) {
    const bool is_taken = (condition >> flags_ & 1U) != 0;
    if (++branch.times_gone[is_taken ? 1 : 0] == UINT8_MAX) {
      for (uint8_t& times : branch.times_gone) times = (times + 1) / 2;
    }
    return is_taken;
  }
  const bool is_again = std::exchange(branch.guessed_at, misses_) == misses_;
  const bool may_turn = is_again && (times_passed == 0) == (times_taken == 0);
  return branch.guessed_way = may_turn ? !branch.guessed_way : times_taken > times_passed;
}

Interpreter::Value Interpreter::load(uint64_t address, size_t bytes, Use use) {
  const auto within_block = [&](uint64_t start, size_t size) -> Value {
    const size_t offset = start % kBlockBytes;
    const uint16_t place = place_of(start - offset);
    if (place == 0 && may_read(start))
      return {read_word(reinterpret_cast<void*>(start), size), false};
    const Copy& copy = place != 0 ? copies_[place - 1] : make_copy(start, use);
    return {read_word(&copy.bytes[offset], size), (copy.unknown >> offset & ones(size)) != 0};
  };
  if (address % kBlockBytes + bytes <= kBlockBytes) return within_block(address, bytes);
  Value value{0, false};
  for (size_t i = 0; i < bytes; ++i) {
    const Value part = within_block(address + i, 1);
    value = {value.bits | part.bits << 8 * i, value.is_unknown || part.is_unknown};
  }
  return value;
}

void Interpreter::store(uint64_t address, size_t bytes, Value value) {
  const size_t step = address % kBlockBytes + bytes <= kBlockBytes ? bytes : 1;
  for (size_t i = 0; i < bytes; i += step) {
    const size_t offset = (address + i) % kBlockBytes;
    const uint16_t place = place_of(address + i - offset);
    Copy& copy = place != 0 ? copies_[place - 1] : make_copy(address + i, Use::store);
    write_word(&copy.bytes[offset], step, value.bits >> 8 * i);
    const uint64_t written = ones(step) << offset;
    copy.unknown = value.is_unknown ? copy.unknown | written : copy.unknown & ~written;
  }
}

uint16_t& Interpreter::place_of(uint64_t block) {
  for (size_t at = block * 0x9e3779b97f4a7c15ULL >> 40U;; ++at) {
    uint16_t& place = places_[at % places_.size()];
    if (place == 0 || copies_[place - 1].address == block) return place;
  }
}

[[gnu::noinline]] Interpreter::Copy& Interpreter::make_copy(uint64_t address, Use use) {
  const uint64_t block = address - address % kBlockBytes;
  Copy& copy = copies_[copied_];
  copy.address = block;
  copy.unknown = 0;
  place_of(block) = static_cast<uint16_t>(++copied_);
  if (may_read(block)) {
    std::memcpy(copy.bytes.data(), reinterpret_cast<void*>(block), kBlockBytes);
  } else if (!thread_->copy(address, use, copy.bytes)) {
    copy.unknown = ~uint64_t{0};
    if (use != Use::store) ++misses_;
  }
  return copy;
}

bool Interpreter::may_read(uint64_t address) {
  const uint64_t page = address >> AbsenceMap::kPageBits;
  uint64_t& known = readable_[page % readable_.size()];
  if (known != page + 1 && thread_->may_read(page << AbsenceMap::kPageBits)) known = page + 1;
  return known == page + 1;
}

}  // namespace pagelend::lines
