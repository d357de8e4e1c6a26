#include "lines/lowering.h"

#include <algorithm>
#include <bit>
#include <map>

namespace pagelend::lines {
namespace {

using Kind = Op::Kind;

constexpr uint16_t kAlways = UINT16_MAX;
constexpr uint16_t kSetsFlags = 1;

/// The condition that the low four bits of a conditional instruction's opcode name. The parity flag
/// counts as clear.
uint16_t condition_of(unsigned opcode) {
  uint16_t condition = 0;
  for (unsigned flags = 0; flags < 16; ++flags) {
    const auto has = [flags](unsigned flag) { return (flags & flag) != 0; };
    const bool is_less = has(Flags::kSign) != has(Flags::kOverflow);
    const bool holds[] = {has(Flags::kOverflow),
                          has(Flags::kCarry),
                          has(Flags::kZero),
                          has(Flags::kCarry | Flags::kZero),
                          has(Flags::kSign),
                          false,
                          is_less,
                          is_less || has(Flags::kZero)};
    if (holds[opcode % 16 / 2] != (opcode % 2 == 1)) condition |= 1U << flags;
  }
  return condition;
}
constexpr unsigned kIfCarry = 2;

/// Instructions that combine their last two operands into their first.
const std::map<ZydisMnemonic, Kind> kBinary = {{ZYDIS_MNEMONIC_ADD, Kind::add},
                                               {ZYDIS_MNEMONIC_SUB, Kind::subtract},
                                               {ZYDIS_MNEMONIC_CMP, Kind::subtract},
                                               {ZYDIS_MNEMONIC_AND, Kind::bit_and},
                                               {ZYDIS_MNEMONIC_TEST, Kind::bit_and},
                                               {ZYDIS_MNEMONIC_OR, Kind::bit_or},
                                               {ZYDIS_MNEMONIC_XOR, Kind::bit_xor},
                                               {ZYDIS_MNEMONIC_SHL, Kind::shift_left},
                                               {ZYDIS_MNEMONIC_SHLX, Kind::shift_left},
                                               {ZYDIS_MNEMONIC_SHR, Kind::shift_right},
                                               {ZYDIS_MNEMONIC_SHRX, Kind::shift_right},
                                               {ZYDIS_MNEMONIC_SAR, Kind::shift_right_signed},
                                               {ZYDIS_MNEMONIC_SARX, Kind::shift_right_signed},
                                               {ZYDIS_MNEMONIC_IMUL, Kind::multiply},
                                               {ZYDIS_MNEMONIC_ROL, Kind::rotate_left},
                                               {ZYDIS_MNEMONIC_BT, Kind::test_bit}};
/// Those that make their first operand from their last.
const std::map<ZydisMnemonic, Kind> kUnary = {{ZYDIS_MNEMONIC_POPCNT, Kind::count_ones},
                                              {ZYDIS_MNEMONIC_TZCNT, Kind::count_trailing_zeros},
                                              {ZYDIS_MNEMONIC_BSF, Kind::count_trailing_zeros},
                                              {ZYDIS_MNEMONIC_LZCNT, Kind::count_leading_zeros},
                                              {ZYDIS_MNEMONIC_BSWAP, Kind::swap_bytes},
                                              {ZYDIS_MNEMONIC_MOVBE, Kind::swap_bytes}};
/// Compilers copy structures with these.
constexpr ZydisMnemonic kVectorMoves[] = {
    ZYDIS_MNEMONIC_MOVD,      ZYDIS_MNEMONIC_MOVQ,     ZYDIS_MNEMONIC_MOVDQU,
    ZYDIS_MNEMONIC_MOVDQA,    ZYDIS_MNEMONIC_MOVUPS,   ZYDIS_MNEMONIC_MOVAPS,
    ZYDIS_MNEMONIC_VMOVD,     ZYDIS_MNEMONIC_VMOVQ,    ZYDIS_MNEMONIC_VMOVDQU,
    ZYDIS_MNEMONIC_VMOVDQA,   ZYDIS_MNEMONIC_VMOVUPS,  ZYDIS_MNEMONIC_VMOVAPS,
    ZYDIS_MNEMONIC_VMOVDQU64, ZYDIS_MNEMONIC_VMOVDQA64};

/// A register plus a constant.
struct Source {
  uint8_t name = Reg::kZero;
  int64_t constant = 0;
};

std::optional<uint8_t> register_of(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (whole >= ZYDIS_REGISTER_RAX && whole <= ZYDIS_REGISTER_R15) return whole - ZYDIS_REGISTER_RAX;
  if (whole < ZYDIS_REGISTER_ZMM0 || whole > ZYDIS_REGISTER_ZMM31) return std::nullopt;
  return Reg::kFirstVector + Reg::kVectorWords * (whole - ZYDIS_REGISTER_ZMM0);
}

class Lowering {
 public:
  Lowering(const Instruction& instruction, std::vector<Op>& ops)
      : instruction_(instruction),
        info_(instruction.info),
        last_(std::max<size_t>(info_.operand_count_visible, 1) - 1),
        ops_(ops) {}

  void lower() {
    if (!(lower_flow() || lower_move() || lower_arithmetic() || lower_vector())) forget_results();
  }

 private:
  const ZydisDecodedOperand& operand(size_t i) const { return instruction_.operands[i]; }
  uint8_t bytes(size_t i) const { return std::clamp(operand(i).size / 8, 1, 8); }
  bool is_memory(size_t i) const { return operand(i).type == ZYDIS_OPERAND_TYPE_MEMORY; }
  bool is_register(size_t i) const { return operand(i).type == ZYDIS_OPERAND_TYPE_REGISTER; }
  bool is_high_byte(size_t i) const {
    const ZydisRegister name = operand(i).reg.value;
    return name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH;
  }
  bool is_vector(size_t i) const {
    return is_register(i) && register_of(operand(i).reg.value) >= Reg::kFirstVector;
  }
  bool has_equal_sources() const {
    return is_register(last_) && is_register(last_ - 1) &&
           operand(last_).reg.value == operand(last_ - 1).reg.value;
  }
  int64_t next() const { return static_cast<int64_t>(instruction_.address + info_.length); }

  uint8_t temporary() { return Reg::kFirstTemporary + temporaries_++; }
  uint8_t emit(Kind kind, uint8_t size, uint8_t to, uint8_t a, Source b = {}, uint16_t detail = 0) {
    ops_.push_back({kind, size, to, a, b.name, 0, detail, b.constant});
    return to;
  }

  /// The `word`th eight bytes of a memory operand.
  uint8_t access(Kind kind, size_t i, uint8_t value, size_t word = 0) {
    const auto& memory = operand(i).mem;
    Op op{.kind = kind, .bytes = bytes(i), .to = value, .constant = memory.disp.value};
    op.constant +=
        static_cast<int64_t>(8 * word) + (memory.base == ZYDIS_REGISTER_RIP ? next() : 0);
    op.a = register_of(memory.base).value_or(Reg::kZero);
    op.b = register_of(memory.index).value_or(Reg::kZero);
    op.scale = memory.scale > 0 ? std::countr_zero(memory.scale) : 0;
    if (kind == Kind::sum) op.bytes = bytes(0);
    if (memory.segment == ZYDIS_REGISTER_FS) {
      op.a = emit(Kind::sum, 8, Reg::kNowhere, op.a, {Reg::kFsBase});
    }
    ops_.push_back(op);
    return value;
  }
  uint8_t load(size_t i, uint8_t to, size_t word = 0) {
    return access(instruction_.is_patched ? Kind::load_line : Kind::load, i, to, word);
  }

  Source source(size_t i, size_t word = 0) {
    if (is_memory(i)) return {load(i, temporary(), word)};
    if (!is_register(i)) {
      return {Reg::kZero, operand(i).imm.value.s + (operand(i).imm.is_relative != 0 ? next() : 0)};
    }
    const std::optional<uint8_t> name = register_of(operand(i).reg.value);
    if (!name) return {Reg::kUnknown};
    if (is_high_byte(i)) return {emit(Kind::shift_right, 8, temporary(), *name, {Reg::kZero, 8})};
    return {static_cast<uint8_t>(*name + word)};
  }
  uint8_t read(size_t i, size_t word = 0) {
    const Source value = source(i, word);
    return value.constant == 0 ? value.name : emit(Kind::sum, 8, temporary(), Reg::kZero, value);
  }

  /// Puts an op's result in operand `i`, unless the instruction only reads that.
  void result(size_t i, Kind kind, uint8_t a, Source b = {}, uint16_t detail = 0) {
    const bool is_written = (operand(i).actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
    if (is_written && is_memory(i)) {
      const bool is_copy = kind == Kind::sum && b.name == Reg::kZero && b.constant == 0;
      access(Kind::store, i, is_copy ? a : emit(kind, bytes(i), temporary(), a, b, detail));
      return;
    }
    const uint8_t to =
        is_written ? register_of(operand(i).reg.value).value_or(Reg::kNowhere) : Reg::kNowhere;
    emit(kind, bytes(i), to, is_written && is_high_byte(i) ? Reg::kUnknown : a, b, detail);
  }

  void push(uint8_t value) {
    emit(Kind::store, 8, value, Reg::kSp, {Reg::kZero, -8});
    emit(Kind::sum, 8, Reg::kSp, Reg::kSp, {Reg::kZero, -8});
  }
  uint8_t pop(uint8_t to) {
    emit(Kind::load, 8, to, Reg::kSp);
    emit(Kind::sum, 8, Reg::kSp, Reg::kSp, {Reg::kZero, 8});
    return to;
  }

  bool lower_flow() {
    switch (info_.meta.category) {
      case ZYDIS_CATEGORY_COND_BR:
        emit(Kind::branch, 8, Reg::kNowhere, Reg::kZero, source(0), condition_of(info_.opcode));
        return true;
      case ZYDIS_CATEGORY_UNCOND_BR: {
        const Source target = source(0);
        emit(target.name == Reg::kZero ? Kind::branch : Kind::jump, 8, Reg::kNowhere, Reg::kZero,
             target, kAlways);
        return true;
      }
      case ZYDIS_CATEGORY_CALL: {
        const Source target = source(0);
        push(emit(Kind::sum, 8, temporary(), Reg::kZero, {Reg::kZero, next()}));
        emit(Kind::jump, 8, Reg::kNowhere, Reg::kZero, target);
        return true;
      }
      case ZYDIS_CATEGORY_RET:
        emit(Kind::jump, 8, Reg::kNowhere, pop(temporary()));
        return true;
      case ZYDIS_CATEGORY_CMOV: {
        const Source other = source(1);
        result(0, Kind::select, read(0), other, condition_of(info_.opcode));
        return true;
      }
      case ZYDIS_CATEGORY_SETCC:
        result(0, Kind::select, Reg::kZero, {Reg::kZero, 1}, condition_of(info_.opcode));
        return true;
      case ZYDIS_CATEGORY_SYSCALL:
      case ZYDIS_CATEGORY_INTERRUPT:
        emit(Kind::stop, 8, Reg::kNowhere, Reg::kZero);
        return true;
      // A program's own prefetch says what it reads next.
      case ZYDIS_CATEGORY_PREFETCH:
        access(Kind::load_line, 0, Reg::kNowhere);
        ops_.back().bytes = 1;
        return true;
      default:
        return info_.mnemonic == ZYDIS_MNEMONIC_NOP;
    }
  }

  bool lower_move() {
    switch (info_.mnemonic) {
      case ZYDIS_MNEMONIC_MOV:
        if (is_memory(1) && !is_high_byte(0)) {
          load(1, register_of(operand(0).reg.value).value_or(Reg::kNowhere));
        } else {
          is_register(1) ? result(0, Kind::sum, read(1))
                         : result(0, Kind::sum, Reg::kZero, source(1));
        }
        return true;
      case ZYDIS_MNEMONIC_MOVZX:
        result(0, Kind::zero_extend, read(1), {}, bytes(1));
        return true;
      case ZYDIS_MNEMONIC_MOVSX:
      case ZYDIS_MNEMONIC_MOVSXD:
      case ZYDIS_MNEMONIC_CDQE:
      case ZYDIS_MNEMONIC_CWDE:
        result(0, Kind::sign_extend, read(1), {}, bytes(1));
        return true;
      case ZYDIS_MNEMONIC_CQO:
      case ZYDIS_MNEMONIC_CDQ:
        result(0, Kind::shift_right_signed, Reg::kAx, {Reg::kZero, -1});
        return true;
      case ZYDIS_MNEMONIC_LEA:
        access(Kind::sum, 1, read(0));
        return true;
      case ZYDIS_MNEMONIC_PUSH:
        push(read(0));
        return true;
      case ZYDIS_MNEMONIC_POP:
        result(0, Kind::sum, pop(temporary()));
        return true;
      case ZYDIS_MNEMONIC_LEAVE:
        emit(Kind::sum, 8, Reg::kSp, Reg::kBp);
        pop(Reg::kBp);
        return true;
      case ZYDIS_MNEMONIC_XCHG:
      case ZYDIS_MNEMONIC_XADD: {
        const uint8_t old = emit(Kind::sum, 8, temporary(), read(0));
        result(0, Kind::sum, read(1), {info_.mnemonic == ZYDIS_MNEMONIC_XADD ? old : Reg::kZero});
        result(1, Kind::sum, old);
        return true;
      }
      // It succeeds, so that a run gets every lock.
      case ZYDIS_MNEMONIC_CMPXCHG:
        result(0, Kind::sum, read(1));
        emit(Kind::subtract, 8, Reg::kNowhere, Reg::kZero, {}, kSetsFlags);
        return true;
      default:
        return false;
    }
  }

  bool lower_arithmetic() {
    const ZydisMnemonic name = info_.mnemonic;
    const uint16_t flags = sets_flags() ? kSetsFlags : 0;
    if (last_ == 0 && lower_wide()) return true;
    if (const auto binary = kBinary.find(name); binary != kBinary.end() && last_ > 0) {
      const bool clears =
          (name == ZYDIS_MNEMONIC_XOR || name == ZYDIS_MNEMONIC_SUB) && has_equal_sources();
      const Source b = clears ? Source{} : source(last_);
      result(0, binary->second, clears ? Reg::kZero : read(last_ - 1), b, flags);
      return true;
    }
    if (const auto unary = kUnary.find(name); unary != kUnary.end()) {
      result(0, unary->second, read(last_), {}, flags);
      return true;
    }
    switch (name) {
      case ZYDIS_MNEMONIC_INC:
      case ZYDIS_MNEMONIC_DEC:
        result(0, Kind::add, read(0), {Reg::kZero, name == ZYDIS_MNEMONIC_INC ? 1 : -1}, flags);
        return true;
      case ZYDIS_MNEMONIC_NEG:
        result(0, Kind::subtract, Reg::kZero, source(0), flags);
        return true;
      case ZYDIS_MNEMONIC_NOT:
        result(0, Kind::bit_xor, read(0), {Reg::kZero, -1});
        return true;
      case ZYDIS_MNEMONIC_ANDN: {
        const uint8_t inverse = emit(Kind::bit_xor, 8, temporary(), read(1), {Reg::kZero, -1});
        result(0, Kind::bit_and, inverse, source(2), flags);
        return true;
      }
      case ZYDIS_MNEMONIC_ROR:
      case ZYDIS_MNEMONIC_RORX: {
        const uint8_t left = emit(Kind::subtract, 8, temporary(), Reg::kZero, source(last_));
        result(0, Kind::rotate_left, read(last_ - 1), {left});
        return true;
      }
      case ZYDIS_MNEMONIC_BSR: {
        const uint8_t value = read(1);
        const uint8_t zeros = emit(Kind::count_leading_zeros, bytes(0), temporary(), value);
        emit(Kind::bit_or, bytes(0), Reg::kNowhere, value, {}, flags);
        result(0, Kind::bit_xor, zeros, {Reg::kZero, 8 * bytes(0) - 1});
        return true;
      }
      case ZYDIS_MNEMONIC_ADC:
      case ZYDIS_MNEMONIC_SBB: {
        const bool clears = name == ZYDIS_MNEMONIC_SBB && has_equal_sources();
        const uint8_t carry =
            emit(Kind::select, 8, temporary(), Reg::kZero, {Reg::kZero, 1}, condition_of(kIfCarry));
        emit(Kind::sum, 8, carry, carry, clears ? Source{} : source(1));
        result(0, name == ZYDIS_MNEMONIC_ADC ? Kind::add : Kind::subtract,
               clears ? Reg::kZero : read(0), {carry}, flags);
        return true;
      }
      default:
        return false;
    }
  }

  /// Those whose results are in rdx and rax. A dividend is taken to fit the latter.
  bool lower_wide() {
    const ZydisMnemonic name = info_.mnemonic;
    const bool is_signed = name == ZYDIS_MNEMONIC_IMUL || name == ZYDIS_MNEMONIC_IDIV;
    const bool divides = name == ZYDIS_MNEMONIC_DIV || name == ZYDIS_MNEMONIC_IDIV;
    if (!(is_signed || divides || name == ZYDIS_MNEMONIC_MUL) || bytes(0) == 1) return false;
    const uint8_t size = bytes(0);
    const Source by{emit(Kind::sum, 8, temporary(), read(0))};
    if (divides) {
      const uint8_t quotient =
          emit(is_signed ? Kind::divide_signed : Kind::divide, size, temporary(), Reg::kAx, by);
      emit(Kind::subtract, size, Reg::kDx, Reg::kAx,
           {emit(Kind::multiply, size, temporary(), quotient, by)});
      emit(Kind::sum, size, Reg::kAx, quotient);
    } else {
      emit(is_signed ? Kind::multiply_high_signed : Kind::multiply_high, size, Reg::kDx, Reg::kAx,
           by);
      emit(Kind::multiply, size, Reg::kAx, Reg::kAx, by, kSetsFlags);
    }
    return true;
  }

  bool lower_vector() {
    const auto is = [this](auto... names) { return ((info_.mnemonic == names) || ...); };
    if (std::ranges::count(kVectorMoves, info_.mnemonic) > 0) {
      for (size_t word = 0; word < words(last_); ++word) write_word(0, word, read(last_, word));
      for (size_t word = words(last_); is_vector(0) && word < 2; ++word)
        write_word(0, word, Reg::kZero);
    } else if (is(ZYDIS_MNEMONIC_PXOR, ZYDIS_MNEMONIC_XORPS, ZYDIS_MNEMONIC_VPXOR) &&
               has_equal_sources()) {
      for (size_t word = 0; word < Reg::kVectorWords; ++word) write_word(0, word, Reg::kZero);
    } else if (is(ZYDIS_MNEMONIC_PUNPCKLQDQ, ZYDIS_MNEMONIC_MOVHPS) && is_vector(0)) {
      write_word(0, 1, read(1));
    } else if (is(ZYDIS_MNEMONIC_MOVHPS)) {
      write_word(0, 0, read(1, 1));
    } else {
      return false;
    }
    return true;
  }

  size_t words(size_t i) const {
    return std::clamp<size_t>(operand(i).size / 64, 1, Reg::kVectorWords);
  }

  void write_word(size_t i, size_t word, uint8_t value) {
    if (is_memory(i)) return void(access(Kind::store, i, value, word));
    if (const std::optional<uint8_t> name = register_of(operand(i).reg.value)) {
      emit(Kind::sum, bytes(i) == 8 && bytes(last_) == 8 ? 8 : 4, *name + word, value);
    }
  }

  bool sets_flags() const {
    const ZydisAccessedFlags* flags = info_.cpu_flags;
    return flags != nullptr &&
           ((flags->modified | flags->undefined) & (ZYDIS_CPUFLAG_ZF | ZYDIS_CPUFLAG_CF)) != 0;
  }

  // What it reads still counts as a miss.
  void forget_results() {
    for (size_t i = 0; i < info_.operand_count; ++i) {
      if (is_memory(i) && operand(i).mem.type != ZYDIS_MEMOP_TYPE_MEM) continue;
      if ((operand(i).actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0) {
        const size_t count = is_vector(i) ? std::max<size_t>(words(i), 2) : words(i);
        for (size_t word = 0; word < count; ++word) write_word(i, word, Reg::kUnknown);
      } else if (is_memory(i)) {
        load(i, Reg::kNowhere);
      }
    }
    if (sets_flags()) emit(Kind::bit_or, 8, Reg::kNowhere, Reg::kUnknown, {}, kSetsFlags);
  }

  const Instruction& instruction_;
  const ZydisDecodedInstruction& info_;
  /// Its last visible operand.
  size_t last_;
  std::vector<Op>& ops_;
  uint8_t temporaries_ = 0;
};

}  // namespace

void lower(const Instruction& instruction, std::vector<Op>& ops) {
  Lowering(instruction, ops).lower();
}

}  // namespace pagelend::lines
