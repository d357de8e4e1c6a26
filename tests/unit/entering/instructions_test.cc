#include "agent/entering/instructions.h"

#include <Zydis/Zydis.h>
#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace pagelend::agent {
namespace {

using Bytes = std::vector<uint8_t>;

Bytes random_bytes(size_t count, std::mt19937& random) {
  Bytes bytes(count);
  for (uint8_t& byte : bytes) byte = random();
  return bytes;
}

/// For a `syscall` that follows `before`, far from the start of its section.
std::optional<Site> site_after(const Bytes& before) {
  Bytes code(512 + before.size() + 6, 0x90);
  std::ranges::copy(Bytes{0x0f, 0x05, 0xc3}, std::ranges::copy(before, code.begin() + 512).out);
  return site_at(code, 512 + before.size());
}

TEST(Instructions, AgreeWithZydis) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  const Bytes starts[] = {
      {},     {0x0f}, {0x66, 0x0f}, {0x66, 0x0f, 0x38}, {0x66, 0x0f, 0x3a}, {0x66}, {0x48},
      {0xc5}, {0xc4}, {0x62}};
  std::mt19937 random(1);  // NOLINT(cert-*)
  size_t compared = 0;
  for (size_t turn = 0; turn < 1'000'000; ++turn) {
    Bytes code = random_bytes(15, random);
    std::ranges::copy(starts[turn % std::size(starts)], code.begin());
    const Instruction ours = decode(code);
    ZydisDecodedInstruction theirs;
    if (ours.bytes == 0 || ZYAN_FAILED(ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(),
                                                                     code.size(), &theirs))) {
      continue;
    }
    // Only AMD's and Xeon Phi's own differ.
    if (theirs.meta.isa_ext == ZYDIS_ISA_EXT_SSE4A || theirs.meta.isa_ext == ZYDIS_ISA_EXT_KNC ||
        theirs.encoding == ZYDIS_INSTRUCTION_ENCODING_MVEX) {
      continue;
    }
    ++compared;
    ASSERT_EQ(ours.bytes, theirs.length) << testing::PrintToString(code);
    ASSERT_EQ((theirs.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0 &&
                  (ours.flow == Instruction::Flow::goes_on || ours.distance_at != 0),
              ours.distance_at != 0)
        << testing::PrintToString(code);
    if ((theirs.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0 && ours.distance_at == 0) {
      ASSERT_NE(ours.flow, Instruction::Flow::goes_on) << testing::PrintToString(code);
    }
  }
  EXPECT_GT(compared, 400'000U);
}

TEST(Sites, StartAtTheLastInstructionThatCanTakeAJump) {
  // mov $10, %eax; and $-4096, %rsi; sub %rdi, %rsi
  const Site site =
      site_after({0xb8, 10, 0, 0, 0, 0x48, 0x81, 0xe6, 0, 0xf0, 0xff, 0xff, 0x48, 0x29, 0xfe})
          .value_or(Site{});
  EXPECT_EQ(site.number, 10U);
  EXPECT_EQ(site.movable_bytes, 10U);
}

TEST(Sites, AreNeverInsideAnInstruction) {
  // The bytes of `mov $9, %eax; syscall` are the constant of a movabs.
  EXPECT_FALSE(site_after({0x48, 0xb9, 0xb8, 9, 0, 0, 0}));
}

TEST(Sites, MoveNoBranchAndNoPadding) {
  // mov $9, %r9d; je .+2; mov %r9d, %eax
  const Site site =
      site_after({0x41, 0xb9, 9, 0, 0, 0, 0x74, 0, 0x44, 0x89, 0xc8}).value_or(Site{});
  EXPECT_EQ(site.movable_bytes, 0U);
  EXPECT_EQ(site.likely_number, 9U);
  EXPECT_EQ(site_after({0xb0, 9, 0, 0xb8, 9, 0, 0, 0}).value_or(Site{}).movable_bytes, 0U);
}

TEST(Sites, AreFoundBehindZerosBetweenFunctions) {
  for (size_t zeros = 1; zeros < 32; ++zeros) {
    Bytes before(32 - zeros, 0xc3);
    before.resize(32);
    before.insert(before.end(), {0xb8, 56, 0, 0, 0});
    const Site site = site_after(before).value_or(Site{});
    EXPECT_EQ(site.number, 56U) << zeros;
    EXPECT_EQ(site.movable_bytes, 5U) << zeros;
  }
}

TEST(Sites, AreNotFoundInTables) {
  std::mt19937 random(1);  // NOLINT(cert-*)
  for (int turn = 0; turn < 20'000; ++turn)
    ASSERT_EQ(site_after(random_bytes(400, random)).value_or(Site{}).movable_bytes, 0U) << turn;
}

}  // namespace
}  // namespace pagelend::agent
