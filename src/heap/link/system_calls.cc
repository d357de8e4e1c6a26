#include "heap/link/system_calls.h"

#include <Zydis/Zydis.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "abi/system_call_bytes.h"

namespace pagelend::lines {
namespace {

/// The first can make memory unreadable, make code that nobody has searched, or replace or empty a
/// stub. The others are those before which the agent ends lines.
constexpr uint32_t kProtecting[] = {
    SYS_mprotect,   SYS_pkey_mprotect, SYS_mmap,    SYS_mremap,
    SYS_munmap,     SYS_brk,           SYS_madvise, SYS_process_madvise,
    SYS_shmat,      SYS_rt_sigaction,  SYS_clone,   SYS_clone3,
    SYS_arch_prctl, SYS_rseq,          SYS_seccomp, SYS_prctl,
    SYS_setrlimit,  SYS_prlimit64};
constexpr uint32_t kRemapping[] = {SYS_mprotect, SYS_pkey_mprotect, SYS_mmap,  SYS_mremap,
                                   SYS_munmap,   SYS_brk,           SYS_shmat, SYS_madvise,
                                   SYS_clone,    SYS_clone3,        SYS_fork};
constexpr uint32_t kHindering[] = {SYS_mprotect, SYS_pkey_mprotect, SYS_rt_sigaction, SYS_clone,
                                   SYS_clone3};
constexpr std::span kMprotecting = std::span(kHindering).first(2);
constexpr std::span kSignalling = std::span(kHindering).subspan(kMprotecting.size());
/// The kernel restarts a sequence only at an address that follows these bytes, which glibc chose.
constexpr uint8_t kRestartSignature[] = {0x53, 0x30, 0x05, 0x53};
/// How `wrfsbase` goes on after its prefixes.
constexpr uint8_t kBaseOpcode[] = {0x0f, 0xae};
/// A function that is called must leave these as they were.
constexpr ZydisRegister kPreserved[] = {ZYDIS_REGISTER_RBX, ZYDIS_REGISTER_RBP, ZYDIS_REGISTER_R12,
                                        ZYDIS_REGISTER_R13, ZYDIS_REGISTER_R14, ZYDIS_REGISTER_R15};
/// A wrapper gets its number in one of these, and nothing shows for certain where a function
/// starts.
constexpr ZydisRegister kFirstArguments[] = {ZYDIS_REGISTER_RDI, ZYDIS_REGISTER_RSI,
                                             ZYDIS_REGISTER_RDX, ZYDIS_REGISTER_RCX};
constexpr ZydisMnemonic kTraps[] = {ZYDIS_MNEMONIC_UD2, ZYDIS_MNEMONIC_HLT, ZYDIS_MNEMONIC_INT3};

using Numbers = std::span<const uint32_t>;

Numbers numbers_of(Calls calls) {
  if (calls == Calls::protecting) return kProtecting;
  if (calls == Calls::mprotecting) return kMprotecting;
  if (calls == Calls::signalling) return kSignalling;
  if (calls == Calls::hindering) return kHindering;
  return kRemapping;
}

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
  explicit Flow(std::span<const uint8_t> code) : code_(code), places_(code.size() + 1) {
    ZydisDecoderInit(&decoder_, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    for (size_t at = 0; at < code.size();) {
      const std::optional<Instruction> next = decode(at);
      if (next) add(at, *next);
      places_[at].is_junk = !next;
      at += next ? next->info.length : 1;
    }
  }

  bool has_instruction(size_t at) const { return at < code_.size() && places_[at].is_instruction; }
  bool has_junk_in(size_t start, size_t end) const {
    return std::ranges::any_of(places_in(start, end), &Place::is_junk);
  }
  bool has_way_into(size_t start, size_t end) const {
    return std::ranges::any_of(places_in(start, end), &Place::has_way);
  }
  size_t end_of(size_t at) const { return at + instruction_at(at).info.length; }
  bool is_risky_call(size_t at, Numbers risky) const {
    return has_instruction(at) && may_be_risky({at, ZYDIS_REGISTER_RAX}, risky);
  }

 private:
  /// What a register holds just before the instruction at an offset.
  using Question = std::pair<size_t, ZydisRegister>;

  /// What is known of an offset.
  struct Place {
    bool has_way() const { return is_jumped_to || follows_bytes != 0; }

    bool is_instruction = false;
    bool is_junk = false;
    bool is_called = false;
    bool is_jumped_to = false;
    /// The length of the instruction before it, if that goes on here.
    uint8_t follows_bytes = 0;
  };

  std::span<const Place> places_in(size_t start, size_t end) const {
    return std::span(places_).first(std::min(end, places_.size())).subspan(start);
  }

  std::vector<size_t> ways_to(size_t at) const {
    std::vector<size_t> ways;
    const auto [first, last] = jumps_to_.equal_range(at);
    for (auto jump = first; jump != last; ++jump) ways.push_back(jump->second);
    if (places_[at].follows_bytes != 0) ways.push_back(at - places_[at].follows_bytes);
    return ways;
  }

  // Decoded, they would take megabytes of the node's memory.
  std::optional<Instruction> decode(size_t at) const {
    Instruction next{};
    const bool is_valid = ZYAN_SUCCESS(ZydisDecoderDecodeFull(
        &decoder_, &code_[at], code_.size() - at, &next.info, next.operands));
    return is_valid ? std::optional(next) : std::nullopt;
  }
  Instruction instruction_at(size_t at) const { return decode(at).value(); }

  void add(size_t at, const Instruction& instruction) {
    const ZydisInstructionCategory kind = instruction.info.meta.category;
    const size_t end = at + instruction.info.length;
    const bool is_jump = kind == ZYDIS_CATEGORY_COND_BR || kind == ZYDIS_CATEGORY_UNCOND_BR;
    const ZydisDecodedOperand& distance = instruction.operands[0];
    const size_t target =
        distance.type == ZYDIS_OPERAND_TYPE_IMMEDIATE ? end + distance.imm.value.s : SIZE_MAX;
    if (is_jump && target < places_.size()) {
      jumps_to_.emplace(target, at);
      places_[target].is_jumped_to = true;
    }
    if (kind == ZYDIS_CATEGORY_CALL && target < places_.size()) places_[target].is_called = true;
    if (instruction.info.mnemonic == ZYDIS_MNEMONIC_ENDBR64) places_[at].is_called = true;
    const bool is_padding =
        instruction.info.mnemonic == ZYDIS_MNEMONIC_NOP && !places_[at].has_way();
    if (kind != ZYDIS_CATEGORY_UNCOND_BR && kind != ZYDIS_CATEGORY_RET && !is_padding &&
        std::ranges::count(kTraps, instruction.info.mnemonic) == 0) {
      places_[end].follows_bytes = instruction.info.length;
    }
    places_[at].is_instruction = true;
  }

  // A jump that is the only way to an instruction may be a tail call.
  bool may_start_function(size_t at) const {
    return places_[at].is_called || std::ranges::all_of(ways_to(at), [&](size_t way) {
             return instruction_at(way).info.meta.category == ZYDIS_CATEGORY_UNCOND_BR;
           });
  }

  // An instruction to which no way leads is reached from afar.
  bool may_be_risky(Question question, Numbers risky) const {
    std::set<Question> asked;
    for (std::vector<Question> open{question}; !open.empty();) {
      const auto [at, name] = open.back();
      open.pop_back();
      if (!asked.emplace(at, name).second) continue;
      if (!places_[at].has_way() || std::ranges::count(kFirstArguments, name) > 0 ||
          (std::ranges::count(kPreserved, name) == 0 && may_start_function(at))) {
        return true;
      }
      for (const size_t way : ways_to(at)) {
        const Instruction before = instruction_at(way);
        const ZydisDecodedOperand& source = before.operands[1];
        const bool is_move =
            before.info.mnemonic == ZYDIS_MNEMONIC_MOV && before.operands[0].size >= 32;
        if (!before.writes(name)) {
          open.emplace_back(way, name);
        } else if (is_move && source.type == ZYDIS_OPERAND_TYPE_REGISTER) {
          open.emplace_back(way, whole(source.reg.value));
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

  std::span<const uint8_t> code_;
  ZydisDecoder decoder_{};
  /// One for each offset, and one for the end.
  std::vector<Place> places_;
  std::multimap<size_t, size_t> jumps_to_;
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

/// Whether `is_risky` holds for an offset at which `pattern` starts in `part` of `code`.
bool any_find(std::span<const uint8_t> code, std::span<const uint8_t> part,
              std::span<const uint8_t> pattern, const auto& is_risky) {
  const size_t end = part.data() - code.data() + part.size();
  for (size_t at = end - part.size(); at < end; ++at) {
    const void* found = memmem(&code[at], code.size() - at, pattern.data(), pattern.size());
    at = found == nullptr ? end : static_cast<const uint8_t*>(found) - code.data();
    if (at < end && is_risky(at)) return true;
  }
  return false;
}

// Its prefixes are 0xf3 and one for 64 bits, and its last byte names a register.
bool sets_fs_base(std::span<const uint8_t> code, size_t opcode) {
  return opcode >= 2 && opcode + 2 < code.size() && code[opcode - 2] == 0xf3 &&
         (code[opcode - 1] & 0xf8U) == 0x48 && (code[opcode + 2] & 0xf8U) == 0xd0;
}

}  // namespace

bool may_make(Calls calls, std::span<const uint8_t> code, std::span<const uint8_t> part) {
  const bool is_protecting = calls == Calls::protecting;
  if (is_protecting &&
      (any_find(code, part, kRestartSignature, [](size_t /*at*/) { return true; }) ||
       any_find(code, part, kBaseOpcode, [&](size_t at) { return sets_fs_base(code, at); }))) {
    return true;
  }
  const auto is_risky = [&](size_t at) {
    const size_t start = at - std::min(at, kSystemCallReach);
    const size_t bytes = std::min(code.size(), at + kSystemCallReach) - start;
    return starts_instruction(code, at) &&
           Flow(code.subspan(start, bytes)).is_risky_call(at - start, numbers_of(calls));
  };
  // An instruction that starts in the part may end behind it.
  const size_t first = part.data() - code.data();
  bool is_found = false;
  for_each_system_call(code.subspan(first, std::min(part.size() + 1, code.size() - first)),
                       [&](size_t at) { is_found = is_found || is_risky(first + at); });
  return is_found;
}

// A thread may also have come to it by skipping the prefix of a longer one.
bool is_entered_midway(std::span<const uint8_t> code, size_t at) {
  const Flow flow(code);
  return !flow.has_instruction(at) || flow.has_way_into(at + 1, flow.end_of(at));
}

}  // namespace pagelend::lines
