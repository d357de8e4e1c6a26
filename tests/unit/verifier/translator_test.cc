// A small translator shows that real code can be confined, and that its mistakes are refused.
#include <Zydis/Zydis.h>
#include <asm/prctl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <map>

#include "core/base/check.h"
#include "unit/verifier/assembly.h"

namespace pagelend::verifier {
namespace {

enum class Flaw : uint8_t {
  none,
  omits_the_segment,
  keeps_wide_addresses,
  takes_updates_for_loads,
  keeps_pushes,
  keeps_calls,
  keeps_returns,
  trusts_the_slot,
  misplaces_the_table,
  misses_targets_by_a_byte,
  drops_the_last_instruction,
};

/// Sends each load and store to the span, by the lower half of its address. A call pushes the
/// number of a slot. It takes r11 for itself, and knows only as much as `program` needs.
class Translator {
 public:
  Translator(const Code& source, Flaw flaw) : flaw_(flaw) {
    // The first pass learns where the targets lie.
    for (int pass = 0; pass < 2; ++pass) {
      returns.clear();
      code = assembled([&](Writer& w) {
        for (size_t at = 0; at < source.size();) at += translate(w, source, at);
      });
    }
  }

  Code code;
  /// Where slots 1, 2 and so on must lead.
  std::vector<size_t> returns;

 private:
  size_t translate(Writer& w, const Code& source, size_t at) {
    ZydisDisassembledInstruction one;
    PL_CHECK(ZYAN_SUCCESS(ZydisDisassembleIntel(ZYDIS_MACHINE_MODE_LONG_64, at, &source[at],
                                                source.size() - at, &one)));
    const size_t end = at + one.info.length;
    const size_t target = end + one.info.raw.imm[0].value.s;
    const Xbyak::Reg64 named(ZydisRegisterGetId(one.operands[0].reg.value) & 15);
    const auto is = [&](ZydisInstructionCategory kind) { return one.info.meta.category == kind; };
    moved_[at] = w.getSize();
    if (end == source.size() && flaw_ == Flaw::drops_the_last_instruction) return one.info.length;

    if (is(ZYDIS_CATEGORY_PUSH) && flaw_ != Flaw::keeps_pushes) {
      push(w, named);
    } else if (is(ZYDIS_CATEGORY_POP)) {
      pop(w, named);
    } else if (is(ZYDIS_CATEGORY_CALL) && flaw_ != Flaw::keeps_calls) {
      w.mov(r11d, returns.size() + 1);
      push(w, r11);
      jump(w, {0xe9}, target);
      returns.push_back(w.getSize());
    } else if (is(ZYDIS_CATEGORY_RET) && flaw_ != Flaw::keeps_returns) {
      pop(w, r11);
      if (flaw_ != Flaw::trusts_the_slot) w.movzx(r11d, r11w);
      jump_through_table(w, r11, flaw_ == Flaw::misplaces_the_table ? 0 : -kJumpTableBytes);
    } else if (is(ZYDIS_CATEGORY_COND_BR)) {
      jump(w, {0x0f, static_cast<uint8_t>(0x80U | (one.info.opcode & 15U))}, target);
    } else {
      for (const auto& operand : std::span(one.operands, one.info.operand_count_visible)) {
        confine(w, operand);
      }
      w.db(&source[at], one.info.length);
    }
    return one.info.length;
  }

  void confine(Writer& w, const ZydisDecodedOperand& operand) const {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.type != ZYDIS_MEMOP_TYPE_MEM ||
        (flaw_ == Flaw::takes_updates_for_loads && operand.actions != ZYDIS_OPERAND_ACTION_WRITE)) {
      return;
    }
    if (flaw_ != Flaw::omits_the_segment) in_span(w);
    if (flaw_ != Flaw::keeps_wide_addresses) w.db(0x67);
  }

  static void push(Writer& w, const Xbyak::Reg64& value) {
    w.lea(rsp, ptr[rsp - 8]);
    in_span(w).mov(ptr[esp], value);
  }

  static void pop(Writer& w, const Xbyak::Reg64& value) {
    in_span(w).mov(value, ptr[esp]);
    w.lea(rsp, ptr[rsp + 8]);
  }

  void jump(Writer& w, const Code& opcode, size_t target) {
    w.db(opcode.data(), opcode.size());
    const size_t miss = flaw_ == Flaw::misses_targets_by_a_byte ? 1 : 0;
    w.dd(moved_[target] + miss - (w.getSize() + sizeof(int32_t)));
  }

  Flaw flaw_;
  std::map<size_t, size_t> moved_;
};

using Squares = std::array<uint64_t, 10>;
using Function = uint64_t (*)(Squares*);

/// Fills its argument with squares, by way of a call, and returns their sum.
void program(Writer& w) {
  Xbyak::Label next;
  Xbyak::Label square;
  w.push(rbx);
  w.xor_(ebx, ebx);
  w.push(rbx);
  w.L(next);
  w.call(square);
  w.mov(ptr[rdi + rbx * 8], rax);
  w.add(ptr[rsp], rax);
  w.inc(ebx);
  w.cmp(ebx, std::tuple_size_v<Squares>);
  w.jne(next);
  w.pop(rax);
  w.pop(rbx);
  w.ret();
  w.L(square);
  w.mov(rax, rbx);
  w.imul(rax, rax);
  w.ret();
}

class Translation : public testing::Test {
 protected:
  static constexpr size_t kCodeBytes = 4096;
  static constexpr size_t kBytes = 2 * kCodeBytes + kJumpTableBytes + kSpanBytes;

  void TearDown() override { munmap(exit, kBytes); }

  static uint8_t* mapped() {
    void* memory = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    PL_CHECK(memory != MAP_FAILED);
    PL_CHECK(mprotect(memory, 2 * kCodeBytes, PROT_READ | PROT_WRITE | PROT_EXEC) == 0);
    return static_cast<uint8_t*>(memory);
  }

  uint8_t* exit = mapped();
  uint8_t* code = exit + kCodeBytes;
  uint8_t* table = code + kCodeBytes;
  uint8_t* span = table + kJumpTableBytes;
  VerifiedCode verified{
      {{code, kCodeBytes},
       reinterpret_cast<uint64_t>(code),
       std::span<uint64_t, kJumpSlots>(reinterpret_cast<uint64_t*>(table), kJumpSlots),
       reinterpret_cast<uint64_t>(exit)}};
};

TEST_F(Translation, IsAcceptedAndComputesInTheSpanAlone) {
  const Translator translator(assembled(program), Flaw::none);
  ASSERT_EQ(verified.append(translator.code).refusal, Refusal::none);
  ASSERT_TRUE(verified.publish(1, translator.returns.at(0)));
  // The last return finds 0 in the span, and the true return address is still on the stack.
  std::ranges::copy(assembled([](Writer& w) { w.sub(rsp, 8), w.ret(); }), exit);

  Squares squares{};
  ASSERT_EQ(syscall(SYS_arch_prctl, ARCH_SET_GS, span), 0);
  EXPECT_EQ(reinterpret_cast<Function>(code)(&squares), 285);
  ASSERT_EQ(syscall(SYS_arch_prctl, ARCH_SET_GS, nullptr), 0);

  EXPECT_EQ(squares, Squares{});
  for (uint64_t i = 0; i < squares.size(); ++i) {
    uint64_t copy = 0;
    std::memcpy(&copy, span + (reinterpret_cast<uint64_t>(&squares[i]) & UINT32_MAX), sizeof copy);
    EXPECT_EQ(copy, i * i);
  }
}

TEST_F(Translation, IsRefusedWithAnyFlaw) {
  const auto refusal_with = [&](Flaw flaw) {
    return verified.append(Translator(assembled(program), flaw).code).refusal;
  };
  EXPECT_EQ(refusal_with(Flaw::omits_the_segment), Refusal::unconfined_store);
  EXPECT_EQ(refusal_with(Flaw::keeps_wide_addresses), Refusal::unconfined_store);
  EXPECT_EQ(refusal_with(Flaw::takes_updates_for_loads), Refusal::unconfined_store);
  EXPECT_EQ(refusal_with(Flaw::keeps_pushes), Refusal::unlisted_instruction);
  EXPECT_EQ(refusal_with(Flaw::keeps_calls), Refusal::unlisted_instruction);
  EXPECT_EQ(refusal_with(Flaw::keeps_returns), Refusal::unlisted_instruction);
  EXPECT_EQ(refusal_with(Flaw::trusts_the_slot), Refusal::unconfined_jump);
  EXPECT_EQ(refusal_with(Flaw::misplaces_the_table), Refusal::unconfined_jump);
  EXPECT_EQ(refusal_with(Flaw::misses_targets_by_a_byte), Refusal::unconfined_jump);
  EXPECT_EQ(refusal_with(Flaw::drops_the_last_instruction), Refusal::runs_off_the_end);
  EXPECT_EQ(verified.size(), 0);
}

}  // namespace
}  // namespace pagelend::verifier
