// Translates machine code of this process, interprets it, and compares with the processor.

#include "lines/interpreter.h"

#include <gtest/gtest.h>
#include <xbyak/xbyak.h>

#include <random>
#include <set>

#include "lines/translation.h"

namespace pagelend::lines {
namespace {

using namespace Xbyak::util;  // NOLINT(google-build-using-namespace)
using Code = Xbyak::CodeGenerator;

uint64_t address_of(const void* object) { return reinterpret_cast<uint64_t>(object); }

class InterpreterTest : public testing::Test, public Interpreter::Thread {
 protected:
  static constexpr size_t kPageWords = 512;

  /// Runs the code as a function of `memory`, until it returns to nowhere.
  void interpret(const Code& code, Registers registers = {}) {
    registers.rip = address_of(code.getCode());
    registers.general[Reg::kSp] = address_of(&memory.back());
    registers.general[rdi.getIdx()] = address_of(memory.data());
    writer.clear();
    for (wanted = registers.rip; wanted != 0;) {
      std::vector<uint8_t> bytes(code.getCode(), code.getCode() + code.getSize());
      bytes.resize(bytes.size() + 32);
      writer.add(translate(bytes, registers.rip, std::exchange(wanted, 0), {}));
      missed.clear();
      slices = 0;
      interpreter->run(*program, registers, 0, *this);
    }
  }

  bool is_there(uint64_t address) const {
    const uint64_t word = (address - address_of(memory.data())) / 8;
    return word < memory.size() && !absent_pages.contains(word / kPageWords);
  }
  bool may_read(uint64_t page) override { return is_there(page); }
  bool copy(uint64_t address, Interpreter::Use /*use*/, Interpreter::Block& /*block*/) override {
    missed.push_back((address - address_of(memory.data())) / 8);
    return false;
  }
  bool goes_on() override { return ++slices < 100; }
  void lacks_code(uint64_t address) override { wanted = address; }

  alignas(4096) std::array<uint64_t, 8 * kPageWords> memory{};
  std::set<size_t> absent_pages;
  /// As numbers of words.
  std::vector<uint64_t> missed;
  uint64_t wanted = 0;
  int slices = 0;
  std::unique_ptr<Program> program = std::make_unique<Program>();
  ProgramWriter writer{*program};
  std::unique_ptr<Interpreter> interpreter = std::make_unique<Interpreter>();
};

const std::array kScratch{rax, rcx, rdx, rsi, r8, r9};

/// Something with exact results. Flags are read only right after a sum or a logical operation.
void add_random_step(Code& code, std::mt19937_64& random) {
  const int bits = 8 << random() % 4;
  const int wide = 32 << random() % 2;
  const auto any = [&](int size) { return kScratch[random() % kScratch.size()].changeBit(size); };
  const auto reg32e = [&] { return Xbyak::Reg32e(any(wide).getIdx(), wide); };
  const auto cell = [&](int size) { return Xbyak::AddressFrame(size)[rdi + random() % 200]; };
  const auto small = static_cast<int>(random() % 7 + 1);
  const std::function<void()> steps[] = {
      [&] { code.mov(any(bits), any(bits)); },
      [&] { code.mov(any(bits), cell(bits)); },
      [&] { code.mov(cell(bits), any(bits)); },
      [&] { code.mov(cell(bits), small); },
      [&] { code.mov(any(64), random()); },
      [&] { code.movzx(any(wide), cell(8 << random() % 2)); },
      [&] { code.movsx(any(wide), any(8 << random() % 2)); },
      [&] { code.movzx(ecx, ah); },
      [&] { code.movsxd(Xbyak::Reg64(any(64).getIdx()), cell(32)); },
      [&] { code.lea(any(wide), ptr[any(64) + any(64) * 4 - small]); },
      [&] { code.add(cell(bits), any(bits)), code.adc(any(wide), small); },
      [&] { code.sub(any(bits), cell(bits)), code.sbb(eax, eax); },
      [&] { code.xor_(any(bits), any(bits)), code.sete(any(8)); },
      [&] { code.and_(any(wide), -small), code.sets(any(8)); },
      [&] { code.cmp(any(bits), any(bits)), code.cmovl(any(wide), cell(wide)); },
      [&] { code.cmp(any(bits), small), code.cmova(any(wide), any(wide)); },
      [&] { code.add(any(bits), any(bits)), code.seto(any(8)); },
      [&] { code.bt(any(wide), small), code.setc(any(8)); },
      [&] { code.shl(any(bits), small), code.shr(any(wide), cl), code.sar(any(bits), small); },
      [&] { code.rol(any(wide), small), code.ror(any(wide), cl); },
      [&] { code.imul(any(wide), any(wide)), code.imul(any(wide), cell(wide), -small); },
      [&] { random() % 2 == 0 ? code.mul(any(wide)) : code.imul(any(wide)); },
      [&] { code.or_(esi, 1), code.xor_(edx, edx), code.div(rsi.changeBit(wide)); },
      [&] { code.mov(esi, small + 1), code.cqo(), code.idiv(rsi); },
      [&] { code.cdqe(), code.neg(any(bits)), code.not_(cell(bits)), code.dec(any(bits)); },
      [&] { code.popcnt(any(wide), any(wide)), code.bswap(reg32e()); },
      [&] { code.or_(r8, 16), code.bsr(any(wide), r8.changeBit(wide)), code.tzcnt(rax, cell(64)); },
      [&] { code.andn(reg32e(), reg32e(), any(wide)), code.shrx(reg32e(), any(wide), reg32e()); },
      [&] { code.xchg(any(bits), cell(bits)), code.xadd(cell(wide), any(wide)); },
      [&] { code.push(any(64)), code.pop(any(64)); },
      [&] { code.movups(xmm1, cell(128)), code.movups(cell(128), xmm1); },
      [&] { code.movq(xmm2, rax), code.movhps(xmm2, cell(64)), code.movups(cell(128), xmm2); },
      [&] { code.pxor(xmm3, xmm3), code.movd(xmm3, ecx), code.movq(rdx, xmm3); },
      [&] {
        Xbyak::Label past;
        code.cmp(any(bits), any(bits)), code.jle(past), code.inc(any(64)), code.L(past);
      }};
  steps[random() % std::size(steps)]();
}

TEST_F(InterpreterTest, ComputesWhatTheProcessorDoesAndWritesNothing) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    std::generate_n(memory.begin(), 32, std::ref(random));
    Code code;
    for (const Xbyak::Reg64& name : kScratch) code.mov(name, random() >> random() % 64);
    for (int step = 0; step < 20; ++step) add_random_step(code, random);
    for (int word = 0; word < 32; ++word) code.add(r9, ptr[rdi + 8 * word]), code.rol(r9, 3);
    for (const Xbyak::Reg64& name : std::span(kScratch).subspan(1))
      code.add(rax, name), code.rol(rax, 5);
    code.ret();
    const auto before = memory;
    interpret(code);
    ASSERT_EQ(memory, before) << seed;
    ASSERT_EQ(interpreter->value_of(Reg::kAx), code.getCode<uint64_t (*)(void*)>()(memory.data()))
        << seed;
  }
}

// Each of five searches follows a chain of words to a 0. The chains start in different pages.
TEST_F(InterpreterTest, FindsTheMissOfEachSearchAndNoOtherAddress) {
  Code code;
  Xbyak::Label search;
  code.mov(esi, kPageWords);
  const Xbyak::Label next_search = code.L();
  code.mov(eax, esi), code.call(search);
  code.add(esi, kPageWords), code.cmp(esi, 6 * kPageWords), code.jne(next_search);
  code.ret();
  code.L(search), code.mov(rax, ptr[rdi + rax * 8]), code.test(rax, rax), code.jnz(search),
      code.ret();
  memory[kPageWords] = 1;
  memory[3 * kPageWords] = 4 * kPageWords + 100;
  absent_pages = {2, 4, 5};
  interpret(code);
  EXPECT_EQ(missed, (std::vector<uint64_t>{2 * kPageWords, 4 * kPageWords + 100, 4 * kPageWords,
                                           5 * kPageWords}));
  EXPECT_EQ(slices, 0);
}

TEST_F(InterpreterTest, WhatItDoesNotKnowItDoesNotFollow) {
  Code code;
  code.cvttsd2si(rax, xmm0), code.mov(ptr[rdi], rax), code.mov(rcx, ptr[rdi]);
  code.mov(rdx, ptr[rdi + rcx]), code.mov(esi, 5), code.syscall(), code.mov(esi, 6);
  interpret(code);
  EXPECT_TRUE(missed.empty());
  EXPECT_EQ(interpreter->value_of(rdx.getIdx()), std::nullopt);
  EXPECT_EQ(interpreter->value_of(rsi.getIdx()), 5U);
}

TEST_F(InterpreterTest, AnyCodeAndAnyProgramAreHarmless) {
  std::mt19937_64 random(1);
  std::ranges::generate(memory, [&] { return address_of(&memory[random() % memory.size()]); });
  const auto before = memory;
  for (int round = 0; round < 3000; ++round) {
    Registers registers{.rip = 4096};
    std::copy_n(&memory[round], registers.general.size(), registers.general.begin());
    std::vector<uint8_t> bytes(256);
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
    writer.clear();
    writer.add(translate(bytes, registers.rip, registers.rip, {}));
    for (Op& op : std::span(program->ops).first(round % 2 == 0 ? 0 : 64)) {
      op =
          std::bit_cast<Op>(std::array{random() & ~uint64_t{0x0000'00f0'f000'00e0}, random() % 64});
    }
    slices = 0;
    interpreter->run(*program, registers, 0, *this);
  }
  EXPECT_EQ(memory, before);
}

}  // namespace
}  // namespace pagelend::lines
