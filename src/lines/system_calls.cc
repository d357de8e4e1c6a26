#include "lines/system_calls.h"

#include <Zydis/Zydis.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
#include <vector>

namespace pagelend::lines {
namespace {

/// mmap can make code that nobody has searched, mremap can move what is unreadable, and a thread
/// that looks ahead must hear of every unmapping.
constexpr uint32_t kProtecting[] = {SYS_mprotect, SYS_pkey_mprotect, SYS_mmap, SYS_mremap,
                                    SYS_munmap,   SYS_brk,           SYS_shmat};
constexpr uint32_t kForking[] = {SYS_fork, SYS_clone, SYS_clone3};
constexpr uint8_t kSystemCall[] = {0x0f, 0x05};
/// A function that is called must leave these as they were.
constexpr ZydisRegister kPreserved[] = {ZYDIS_REGISTER_RBX, ZYDIS_REGISTER_RBP, ZYDIS_REGISTER_R12,
                                        ZYDIS_REGISTER_R13, ZYDIS_REGISTER_R14, ZYDIS_REGISTER_R15};

using Numbers = std::span<const uint32_t>;

ZydisRegister whole(ZydisRegister name) {
  return ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
}

struct Instruction {
  bool writes(ZydisRegister name) const {
    if (info.mnemonic == ZYDIS_MNEMONIC_CALL) return std::ranges::count(kPreserved, name) == 0;
    if (info.mnemonic == ZYDIS_MNEMONIC_SYSCALL && name == ZYDIS_REGISTER_RAX) return true;
    return std::ranges::any_of(
        std::span(operands).first(info.operand_count), [&](const auto& each) {
          return each.type == ZYDIS_OPERAND_TYPE_REGISTER && whole(each.reg.value) == name &&
                 (each.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
        });
  }

  ZydisDecodedInstruction info;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
};

/// The instructions of a stretch of code by their offsets, and the ways that lead to each. The
/// stretch may start inside an instruction, since decoding falls into step within a few of them.
class Flow {
 public:
  explicit Flow(std::span<const uint8_t> code) {
    ZydisDecoder decoder;
    ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    for (size_t at = 0; at < code.size();) {
      Instruction next{};
      const bool is_valid = ZYAN_SUCCESS(
          ZydisDecoderDecodeFull(&decoder, &code[at], code.size() - at, &next.info, next.operands));
      if (is_valid) add(at, next);
      if (!is_valid) junk_.insert(at);
      at += is_valid ? next.info.length : 1;
    }
  }

  bool has_instruction(size_t at) const { return instructions_.contains(at); }
  bool has_junk_in(size_t start, size_t end) const {
    return junk_.lower_bound(start) != junk_.lower_bound(end);
  }
  bool is_risky_call(size_t at, Numbers risky) const {
    return has_instruction(at) && may_be_risky({at, ZYDIS_REGISTER_RAX}, risky);
  }

 private:
  /// What a register holds just before the instruction at an offset.
  using Question = std::pair<size_t, ZydisRegister>;

  void add(size_t at, const Instruction& instruction) {
    const ZydisInstructionCategory kind = instruction.info.meta.category;
    const size_t end = at + instruction.info.length;
    const bool is_jump = kind == ZYDIS_CATEGORY_COND_BR || kind == ZYDIS_CATEGORY_UNCOND_BR;
    if (is_jump && instruction.operands[0].type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
      ways_to_.emplace(end + instruction.operands[0].imm.value.s, at);
    }
    const bool is_padding =
        instruction.info.mnemonic == ZYDIS_MNEMONIC_NOP && !ways_to_.contains(at);
    if (kind != ZYDIS_CATEGORY_UNCOND_BR && kind != ZYDIS_CATEGORY_RET && !is_padding) {
      ways_to_.emplace(end, at);
    }
    instructions_.emplace(at, instruction);
  }

  // An instruction to which no way leads starts a function, or is reached from afar.
  bool may_be_risky(Question question, Numbers risky) const {
    std::set<Question> asked;
    for (std::vector<Question> open{question}; !open.empty();) {
      const auto [at, name] = open.back();
      open.pop_back();
      if (!asked.emplace(at, name).second) continue;
      const auto [first, last] = ways_to_.equal_range(at);
      if (first == last) return true;
      for (auto way = first; way != last; ++way) {
        const Instruction& before = instructions_.at(way->second);
        const ZydisDecodedOperand& source = before.operands[1];
        const bool is_move =
            before.info.mnemonic == ZYDIS_MNEMONIC_MOV && before.operands[0].size >= 32;
        if (!before.writes(name)) {
          open.emplace_back(way->second, name);
        } else if (is_move && source.type == ZYDIS_OPERAND_TYPE_REGISTER) {
          open.emplace_back(way->second, whole(source.reg.value));
        } else if (is_move ? !is_harmless(source, risky) : !is_clearing(before)) {
          return true;
        }
      }
    }
    return false;
  }

  static bool is_harmless(const ZydisDecodedOperand& number, Numbers risky) {
    return number.type == ZYDIS_OPERAND_TYPE_IMMEDIATE &&
           std::ranges::count(risky, static_cast<uint32_t>(number.imm.value.u)) == 0;
  }

  static bool is_clearing(const Instruction& instruction) {
    const auto& [to, from] = std::tie(instruction.operands[0], instruction.operands[1]);
    return instruction.info.mnemonic == ZYDIS_MNEMONIC_XOR && to.size >= 32 &&
           from.type == ZYDIS_OPERAND_TYPE_REGISTER && from.reg.value == to.reg.value;
  }

  std::map<size_t, Instruction> instructions_;
  std::multimap<size_t, size_t> ways_to_;
  std::set<size_t> junk_;
};

// Most finds are parts of other instructions, which a short look shows. Some lie in tables, such as
// OpenSSL keeps among its code, and have bytes that are no instruction on both sides.
bool starts_instruction(std::span<const uint8_t> code, size_t at) {
  constexpr size_t kNearBytes = 256;
  const size_t before = std::min(at, 2 * kNearBytes);
  const Flow flow(code.subspan(at - before, std::min(code.size() - at, 2 * kNearBytes) + before));
  const bool is_in_table = flow.has_junk_in(before - std::min(before, kNearBytes), before) &&
                           flow.has_junk_in(before, before + kNearBytes);
  return flow.has_instruction(before) && !is_in_table;
}

}  // namespace

bool may_make(Calls calls, std::span<const uint8_t> code, std::span<const uint8_t> part) {
  const Numbers risky = calls == Calls::protecting ? Numbers(kProtecting) : kForking;
  const size_t end = part.data() - code.data() + part.size();
  for (size_t at = end - part.size(); at < end; ++at) {
    const void* found = memmem(&code[at], code.size() - at, kSystemCall, sizeof kSystemCall);
    at = found == nullptr ? end : static_cast<const uint8_t*>(found) - code.data();
    if (at >= end) break;
    if (!starts_instruction(code, at)) continue;
    const size_t start = at - std::min(at, kSystemCallReach);
    const size_t bytes = std::min(code.size(), at + kSystemCallReach) - start;
    if (Flow(code.subspan(start, bytes)).is_risky_call(at - start, risky)) return true;
  }
  return false;
}

}  // namespace pagelend::lines
