#include <gtest/gtest.h>

#include "unit/verifier/assembly.h"

namespace pagelend::verifier {
namespace {

constexpr uint64_t kAddress = 0x7000'0000'0000;
constexpr uint64_t kExit = 0x1234;

class Verifier : public testing::Test {
 protected:
  Refusal refusal_of(Code block) {
    block.insert(block.end(), {0x0f, 0x0b});
    return verified.append(block).refusal;
  }

  Code code = Code(4096);
  std::vector<uint64_t> table = std::vector<uint64_t>(kJumpSlots);
  VerifiedCode verified{{code, kAddress, std::span<uint64_t, kJumpSlots>(table), kExit}};
};

#define EXPECT_VERDICT(refusal, ...) \
  EXPECT_EQ(refusal_of(assembled([](Writer& w) { __VA_ARGS__; })), Refusal::refusal) << #__VA_ARGS__

TEST_F(Verifier, AcceptsAnyLoadAndStoresInTheSpan) {
  EXPECT_VERDICT(none, w.mov(rax, ptr[rbx + rcx * 8 + 16]));
  EXPECT_VERDICT(none, w.putSeg(fs), w.mov(rax, ptr[Xbyak::RegExp(0x28)]));
  EXPECT_VERDICT(none, w.vpgatherdd(ymm0, ptr[rax + ymm1 * 4], ymm2));
  EXPECT_VERDICT(none, w.bt(ptr[rax], rcx));
  EXPECT_VERDICT(none, w.sub(rsp, 8), in_span(w).mov(ptr[esp], rax));
  EXPECT_VERDICT(none, in_span(w).add(dword[eax + ecx * 4 - 8], 1));
  EXPECT_VERDICT(none, in_span(w).bts(dword[eax], 3));
  EXPECT_VERDICT(none, in_span(w).vmovdqu64(ptr[eax] | k1, zmm0));
  EXPECT_VERDICT(none, w.lahf(), w.seto(al), w.add(al, 0x7f), w.sahf(), w.xchg(rax, rcx), w.nop(8));
}

TEST_F(Verifier, RefusesEachStoreThatCouldLeaveTheSpan) {
  EXPECT_VERDICT(unconfined_store, w.mov(ptr[rax], eax));
  EXPECT_VERDICT(unconfined_store, w.mov(ptr[eax], eax));
  EXPECT_VERDICT(unconfined_store, in_span(w).mov(ptr[rax], eax));
  EXPECT_VERDICT(unconfined_store, in_span(w).mov(ptr[rip + 8], eax));
  EXPECT_VERDICT(unconfined_store, w.putSeg(fs), w.mov(ptr[eax], eax));
  EXPECT_VERDICT(unconfined_store, w.cmpxchg(ptr[rax], ecx));
  EXPECT_VERDICT(unconfined_store, w.sete(ptr[rax]));
  EXPECT_VERDICT(unconfined_store, w.stmxcsr(ptr[rax]));
  EXPECT_VERDICT(unconfined_store, w.vmaskmovps(ptr[rax], ymm0, ymm1));
  EXPECT_VERDICT(unconfined_store, in_span(w).bts(ptr[eax], rcx));
  EXPECT_VERDICT(unconfined_store, in_span(w).db(0x67), w.maskmovdqu(xmm0, xmm1));
  EXPECT_VERDICT(unconfined_store, in_span(w).vpscatterdd(ptr[eax + zmm1] | k1, zmm0));
  EXPECT_VERDICT(unconfined_store, in_span(w).fnsave(ptr[eax]));
  EXPECT_VERDICT(needless_prefix, in_span(w).putSeg(ds), w.mov(ptr[eax], eax));
  EXPECT_VERDICT(atomic, in_span(w).lock(), w.inc(dword[eax]));
  EXPECT_VERDICT(atomic, in_span(w).xchg(ptr[eax], ecx));
  EXPECT_VERDICT(unlisted_instruction, w.push(rax));
  EXPECT_VERDICT(unlisted_instruction, w.stosb());
  EXPECT_VERDICT(unlisted_instruction, w.enter(8, 0));
  EXPECT_VERDICT(unlisted_instruction, w.clzero());
}

// With 66 alone, the first two would be a store.
TEST_F(Verifier, RefusesPrefixesThatEachChooseAnotherInstruction) {
  EXPECT_EQ(refusal_of({0x66, 0xf3, 0x0f, 0x7e, 0x00}), Refusal::needless_prefix);
  EXPECT_EQ(refusal_of({0xf3, 0x66, 0x0f, 0x7e, 0x00}), Refusal::needless_prefix);
  EXPECT_EQ(refusal_of({0x66, 0xf2, 0x0f, 0x10, 0x00}), Refusal::needless_prefix);
  EXPECT_VERDICT(none, w.movq(xmm0, ptr[rax]));
  EXPECT_EQ(refusal_of({0x66, 0xf3, 0x0f, 0xb8, 0xc1}), Refusal::none);        // popcnt ax, cx
  EXPECT_EQ(refusal_of({0x66, 0xf2, 0x0f, 0x38, 0xf1, 0x00}), Refusal::none);  // crc32 of a word
}

TEST_F(Verifier, RefusesTheKernelAndChangesOfMode) {
  EXPECT_VERDICT(unlisted_instruction, w.syscall());
  EXPECT_VERDICT(unlisted_instruction, w.sysenter());
  EXPECT_VERDICT(unlisted_instruction, w.int_(0x80));
  EXPECT_VERDICT(unlisted_instruction, w.popf());
  EXPECT_VERDICT(unlisted_instruction, w.std());
  EXPECT_VERDICT(unlisted_instruction, w.lgs(eax, ptr[rax]));
  EXPECT_VERDICT(special_register, w.mov(gs, ax));
  EXPECT_EQ(refusal_of({0xf3, 0x48, 0x0f, 0xae, 0xd8}), Refusal::unlisted_instruction);  // wrgsbase
  EXPECT_EQ(refusal_of({0x0f, 0x01, 0xef}), Refusal::unlisted_instruction);              // wrpkru
  EXPECT_EQ(refusal_of({0x0f, 0x19, 0x00}), Refusal::unlisted_instruction);  // A reserved no-op.
  EXPECT_EQ(refusal_of({0x06}), Refusal::undecodable);
}

TEST_F(Verifier, LetsAnIndirectJumpGoOnlyThroughTheTable) {
  EXPECT_VERDICT(none, w.movzx(eax, cx), jump_through_table(w));
  EXPECT_VERDICT(none, w.movzx(r11d, word[rsi]), jump_through_table(w, r11));
  EXPECT_VERDICT(unconfined_jump, jump_through_table(w));
  EXPECT_VERDICT(unconfined_jump, w.movzx(ax, cl), jump_through_table(w));
  EXPECT_VERDICT(unconfined_jump, w.movsx(eax, cx), jump_through_table(w));
  EXPECT_VERDICT(unconfined_jump, w.movzx(eax, cx), jump_through_table(w, r8));
  EXPECT_VERDICT(unconfined_jump, w.movzx(eax, cx),
                 jump_through_table(w, rax, 8 - kJumpTableBytes));
  EXPECT_VERDICT(unconfined_jump, w.movzx(eax, cx), w.db(0x67), jump_through_table(w));
  EXPECT_VERDICT(unconfined_jump, w.movzx(eax, cx), w.db(0x66), jump_through_table(w));
  EXPECT_VERDICT(unconfined_jump, w.movzx(eax, cx), w.jmp(qword[rax * 8 - kJumpTableBytes]));
  EXPECT_VERDICT(unconfined_jump, w.jmp(rax));
  EXPECT_VERDICT(unlisted_instruction, w.call(rax));
  EXPECT_VERDICT(unlisted_instruction, w.ret());
  // A jump past the pair's first half.
  EXPECT_VERDICT(unconfined_jump, w.db(0xeb), w.db(3), w.movzx(eax, cx), jump_through_table(w));
}

TEST_F(Verifier, LetsADirectJumpLeadOnlyToAStep) {
  const Code hides_a_call{0xb8, 0x0f, 0x05, 0x00, 0x00};
  ASSERT_EQ(refusal_of(hides_a_call), Refusal::none);
  EXPECT_EQ(refusal_of({0x74, static_cast<uint8_t>(-8)}), Refusal::unconfined_jump);
  EXPECT_EQ(refusal_of({0x74, static_cast<uint8_t>(-10)}), Refusal::unconfined_jump);
  EXPECT_EQ(refusal_of({0x74, 2}), Refusal::unconfined_jump);
  EXPECT_EQ(refusal_of({0x66, 0xe9, 0, 0, 0, 0}), Refusal::unconfined_jump);
  EXPECT_EQ(refusal_of({0xc7, 0xf8, 0, 0, 0, 0}), Refusal::unconfined_jump);  // xbegin
  EXPECT_EQ(refusal_of({0x74, static_cast<uint8_t>(-9)}), Refusal::none);
}

TEST_F(Verifier, KeepsNothingOfARefusedBlock) {
  const VerifiedCode::Verdict verdict = verified.append(Code{0x90, 0x90, 0x0f, 0x05, 0x0f, 0x0b});
  EXPECT_EQ(verdict.offset, 2);
  EXPECT_EQ(verified.append(Code{0x90, 0x74, 0xfd}).refusal, Refusal::runs_off_the_end);
  EXPECT_EQ(verified.append(Code{}).refusal, Refusal::runs_off_the_end);
  EXPECT_EQ(refusal_of(Code(code.size() - 1, 0x90)), Refusal::no_room);
  EXPECT_EQ(verified.size(), 0);
  EXPECT_EQ(code, Code(code.size()));
  EXPECT_FALSE(verified.publish(0, 0));
}

// A second writer would put its blocks over those that the first has published.
static_assert(!std::is_copy_constructible_v<VerifiedCode> &&
              !std::is_move_constructible_v<VerifiedCode>);

TEST_F(Verifier, PublishesAndLinksOnlySteps) {
  // A jump, an immediate, and another jump.
  ASSERT_EQ(refusal_of({0x90, 0x90, 0x90, 0xe9, 0, 0,    0, 0, 0x90, 0x90, 0x90,
                        0xb8, 0,    0,    0,    0, 0xe9, 0, 0, 0,    0}),
            Refusal::none);
  EXPECT_FALSE(verified.publish(7, 4));
  EXPECT_EQ(table, std::vector(kJumpSlots, kExit));
  EXPECT_TRUE(verified.publish(7, 3));
  EXPECT_EQ(table[7], kAddress + 3);

  const Code before = code;
  EXPECT_FALSE(verified.link(8, 12));
  EXPECT_FALSE(verified.link(8, verified.size()));
  EXPECT_FALSE(verified.link(16, 0));
  EXPECT_FALSE(verified.link(0, 0));
  EXPECT_EQ(code, before);
  EXPECT_TRUE(verified.link(8, 11));
  EXPECT_EQ(code[4], 3);
}

TEST_F(Verifier, LeavesNoWayIntoCodeThatItHasDropped) {
  const Code spin{0xe9, 0xfb, 0xff, 0xff, 0xff};
  ASSERT_EQ(refusal_of(spin), Refusal::none);
  verified.fix();
  ASSERT_EQ(refusal_of(spin), Refusal::none);
  EXPECT_FALSE(verified.link(5, 7));
  EXPECT_TRUE(verified.link(12, 0) && verified.publish(1, 0) && verified.publish(2, 7));
  verified.clear();
  EXPECT_EQ(table[1], kAddress);
  EXPECT_EQ(table[2], kExit);
  EXPECT_FALSE(verified.publish(2, 7));
}

}  // namespace
}  // namespace pagelend::verifier
