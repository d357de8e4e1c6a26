// The real translator's output for the C library, as it is and with mistakes put into it.
#include "ahead/scout/translator.h"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include "ahead/scout/block_reader.h"
#include "unit/ahead/own_job.h"

namespace pagelend::ahead {
namespace {

constexpr uint8_t kNop = 0x90;

class TranslatorTest : public testing::Test {
 protected:
  /// Changes an instruction's bytes, or gives false if it is not of its kind.
  using Mistake = bool (*)(const Instruction&, uint8_t*);

  TranslatorTest() {
    auto address = reinterpret_cast<uint64_t>(dlsym(RTLD_DEFAULT, "argp_parse"));
    while (blocks_.size() < 100) {
      address = blocks_.emplace_back(reader_.block_at(address, false)).back().next();
    }
  }

  /// Makes the mistake at each place in turn, and gives how many there are.
  size_t expect_each_refused(Mistake mistake) {
    size_t places = 0;
    for (const auto& block : blocks_) {
      for (size_t at = 0;; ++places) {
        translate(block, false, code_);
        if (!make_next(mistake, at)) break;
        EXPECT_FALSE(code_.commit());
      }
      EXPECT_TRUE(code_.commit());
      code_.clear();
    }
    return places;
  }

 private:
  bool make_next(Mistake mistake, size_t& at) {
    const std::span bytes(const_cast<uint8_t*>(code_.getCode()), code_.getSize());
    while (const auto next = decode(std::as_bytes(bytes.subspan(at)), 0)) {
      if (mistake(*next, &bytes[std::exchange(at, at + next->info.length)])) return true;
    }
    return false;
  }

  OwnJob job_;
  BlockReader reader_{job_.memory()};
  CodeBuffer code_{job_.runner()};
  std::vector<std::vector<Instruction>> blocks_;
};

template <uint8_t Prefix>
bool store_without(const Instruction& instruction, uint8_t* bytes) {
  const ZydisDecodedOperand* memory = instruction.memory_operand();
  if (memory == nullptr || (memory->actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) return false;
  uint8_t* prefix = std::find(bytes, bytes + instruction.info.length, Prefix);
  std::rotate(bytes, prefix, prefix + 1);
  bytes[0] = kNop;
  return true;
}

TEST_F(TranslatorTest, IsRefusedIfItLeavesOutAPrefixOfAnyStore) {
  EXPECT_GT(expect_each_refused(store_without<0x65>), 500);
  EXPECT_GT(expect_each_refused(store_without<0x67>), 500);
}

TEST_F(TranslatorTest, IsRefusedIfAnyJumpGoesAstrayOrCalls) {
  const Mistake astray = [](const Instruction& instruction, uint8_t* bytes) {
    if (bytes[0] == 0xe9) bytes[instruction.info.length - 1] ^= 0x40U;
    return bytes[0] == 0xe9;
  };
  const Mistake calls = [](const Instruction& /*instruction*/, uint8_t* bytes) {
    if (bytes[0] != 0xe9) return false;
    bytes[0] = 0xe8;
    return true;
  };
  EXPECT_GT(expect_each_refused(astray), 100);
  EXPECT_GT(expect_each_refused(calls), 100);
}

}  // namespace
}  // namespace pagelend::ahead
