// Runs random instructions as they are, and patched, from the same state, and compares the states.

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <xbyak/xbyak.h>

#include <set>

#include "ahead/stubs/load.h"
#include "ahead/stubs/shared_window.h"

namespace pagelend::lines {
namespace {

using job::kOsPageBytes;

constexpr uint64_t kStatusFlags = 0x8d5;
constexpr uint64_t kDirectionFlag = 0x400;
/// Well beyond the 16 that a function may use without moving the stack pointer.
constexpr size_t kRedZoneWords = 48;

struct State {
  std::array<uint64_t, 16> general;
  uint64_t flags;
  std::array<uint64_t, kRedZoneWords> red_zone;
  std::array<std::array<uint64_t, 4>, 16> vectors;

  bool operator==(const State&) const = default;
};

/// What stands in for the agent.
struct Reader {
  bool has_line = false;
  int calls = 0;
  Registers registers{};
  uint8_t* line = nullptr;
} reader;

thread_local Scratch scratch;

[[gnu::target("general-regs-only"), gnu::no_sanitize("address", "thread", "undefined")]] bool
read_operand(StubFrame& frame, uintptr_t /*address*/, size_t bytes) {
  const auto copy = [](volatile void* to, const void* from, size_t size) {
    for (size_t i = 0; i < size; ++i) {
      static_cast<volatile uint8_t*>(to)[i] = static_cast<const uint8_t*>(from)[i];
    }
  };
  ++reader.calls;
  copy(&reader.registers, &frame.registers, sizeof frame.registers);
  if (reader.has_line) copy(&frame.operand, reader.line, bytes);
  return reader.has_line;
}

/// Loads a State, runs the instruction at `site` and saves the State again.
class Harness : public Xbyak::CodeGenerator {
 public:
  Harness(uint8_t* room, std::span<const uint8_t> instruction) : CodeGenerator(kOsPageBytes, room) {
    const std::array kept{rbx, rbp, r12, r13, r14, r15, rdi};
    for (const Xbyak::Reg64& name : kept) push(name);
    for (int i = 0; i < 16; ++i)
      vmovdqu(Xbyak::Ymm(i), ptr[rdi + offsetof(State, vectors) + 32 * i]);
    push(qword[rdi + offsetof(State, flags)]);
    popf();
    for (size_t i = 0; i < kRedZoneWords; ++i) {
      mov(rax, ptr[rdi + offsetof(State, red_zone) + 8 * i]);
      mov(ptr[rsp - 8 * (i + 1)], rax);
    }
    mov(ptr[rdi + 8 * Xbyak::Operand::RSP], rsp);
    for (int i = 15; i >= 0; --i) {
      if (i != Xbyak::Operand::RSP && i != Xbyak::Operand::RDI)
        mov(Xbyak::Reg64(i), ptr[rdi + 8 * i]);
    }
    mov(rdi, ptr[rdi + 8 * Xbyak::Operand::RDI]);
    site = room + getSize();
    db(instruction.data(), instruction.size());
    xchg(rdi, ptr[rsp]);
    for (int i = 0; i < 16; ++i) {
      if (i != Xbyak::Operand::RDI) mov(ptr[rdi + 8 * i], Xbyak::Reg64(i));
    }
    for (size_t i = 0; i < kRedZoneWords; ++i) {
      mov(rax, ptr[rsp - 8 * (i + 1)]);
      mov(ptr[rdi + offsetof(State, red_zone) + 8 * i], rax);
    }
    pop(qword[rdi + 8 * Xbyak::Operand::RDI]);
    pushf();
    pop(qword[rdi + offsetof(State, flags)]);
    cld();
    for (int i = 0; i < 16; ++i)
      vmovdqu(ptr[rdi + offsetof(State, vectors) + 32 * i], Xbyak::Ymm(i));
    for (const Xbyak::Reg64& name : {r15, r14, r13, r12, rbp, rbx}) pop(name);
    ret();
  }

  State run(State state) const {
    getCode<void (*)(State*)>()(&state);
    state.flags &= kStatusFlags | kDirectionFlag;
    return state;
  }

  uint8_t* site = nullptr;
};

class StubTest : public testing::Test {
 protected:
  /// All that a jump from its middle can reach.
  static constexpr size_t kReach = size_t{1} << 32U;

  void TearDown() override { munmap(space_, kReach + 4 * kOsPageBytes); }

  static void make_usable(uint8_t* start, size_t bytes) {
    ASSERT_EQ(mprotect(start - uintptr_t(start) % kOsPageBytes, bytes,
                       PROT_READ | PROT_WRITE | PROT_EXEC),
              0);
  }

  Load::Code random_code() {
    static const std::vector<std::vector<uint8_t>> kPrefixes{{},     {},     {0x66}, {0xf2},
                                                             {0xf3}, {0x3e}, {0xf0}};
    static const std::vector<std::vector<uint8_t>> kMaps{{},     {0x0f},       {0x0f, 0x38},
                                                         {0xc5}, {0xc4, 0xe2}, {0xc4, 0x41}};
    std::vector<uint8_t> start = kPrefixes[random_() % kPrefixes.size()];
    if (random_() % 2 == 0) start.push_back(0x40 + random_() % 16);
    std::ranges::copy(kMaps[random_() % kMaps.size()], std::back_inserter(start));
    Load::Code code;
    for (uint8_t& byte : code) byte = random_();
    std::ranges::copy(start, code.begin());
    return code;
  }

  /// A state in which the operand's address is near `data_`. Gives that address too.
  std::pair<State, uint8_t*> random_state(const ZydisDecodedOperand& operand) {
    State state;
    for (uint64_t& word : std::span(state.general.data(), sizeof state / 8)) word = random_();
    state.flags &= kStatusFlags | kDirectionFlag;
    const auto& memory = operand.mem;
    uint64_t& base = state.general[memory.base - ZYDIS_REGISTER_RAX];
    const uint64_t wanted = uintptr_t(data_) + 64 + random_() % 256 - memory.disp.value;
    const auto indexed = [&] {
      return memory.index == ZYDIS_REGISTER_NONE
                 ? 0
                 : state.general[memory.index - ZYDIS_REGISTER_RAX] * memory.scale;
    };
    base = memory.index == memory.base ? wanted / (memory.scale + 1) : wanted - indexed();
    return {state, reinterpret_cast<uint8_t*>(base + indexed() + memory.disp.value)};
  }

  Random random_{1};
  uint8_t* space_ = static_cast<uint8_t*>(mmap(nullptr, kReach + 4 * kOsPageBytes, PROT_NONE,
                                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  uint8_t* code_ = space_ + kReach / 2;
  uint8_t* data_ = code_ + kOsPageBytes;
  SharedWindow window_{256};
  std::vector<std::byte> stacks_{Layout::kStackCount * Layout::kStackBytes};
};

TEST_F(StubTest, LeavesEveryRegisterAsTheLoadWould) {
  if (!__builtin_cpu_supports("bmi2")) GTEST_SKIP() << "the processor lacks some of the loads";
  make_usable(code_, 2 * kOsPageBytes);
  const Range page{uintptr_t(data_), uintptr_t(data_) + kOsPageBytes};
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  std::map<ZydisMnemonic, int> tried;
  std::set<std::pair<int, size_t>> shapes;
  for (int round = 0; round < 2'000'000; ++round) {
    Load::Code code = random_code();
    if (!Load::decode(0, code)) continue;
    ZydisDecodedInstruction info;
    std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
    ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &info, operands.data());
    if (++tried[info.mnemonic] > 400) continue;
    const Harness harness(code_, std::span(code).first(info.length));
    std::copy_n(harness.site, code.size(), code.begin());
    const Load load = *Load::decode(uintptr_t(harness.site), code);
    const auto [before, address] = random_state(
        *std::ranges::find(operands, ZYDIS_OPERAND_TYPE_MEMORY, &ZydisDecodedOperand::type));
    std::array<uint8_t, StubFrame::kMaxOperandBytes> line{};
    for (size_t i = 0; i < line.size(); ++i) address[i] = line[i] = random_();
    const State expected = harness.run(before);
    const std::vector<uint8_t> written(address, address + line.size());

    const std::vector<Load::Jump> jumps = load.jumps();
    if (jumps.empty()) continue;
    const Load::Jump jump = jumps[random_() % jumps.size()];
    const uint64_t target = jump.targets.start + random_() % jump.targets.bytes();
    if (Range{uintptr_t(code_) - kOsPageBytes, page.end}.contains(target)) continue;
    const Load::Stub stub = load.stub(
        target,
        {uintptr_t(&window_.window()), uintptr_t(stacks_.data()), uintptr_t(read_operand),
         static_cast<int32_t>(uintptr_t(&scratch) - uintptr_t(__builtin_thread_pointer()))});
    make_usable(reinterpret_cast<uint8_t*>(target), Layout::kStubMappingBytes);
    std::ranges::copy(stub.code, reinterpret_cast<uint8_t*>(target));
    std::copy_n(load.patch(jump, target).patched.begin(), info.length, harness.site);
    // A branch past the first byte must find the same jump.
    const bool is_skippable = (code[0] & 0xe7U) == 0x26;
    ASSERT_TRUE(!is_skippable || jump.prefixes > 0);
    if (!is_skippable) shapes.emplace(std::min<int>(info.length, 5), jump.prefixes);
    SCOPED_TRACE(testing::PrintToString(code));

    reader = {.line = line.data()};
    window_.withdraw(page);
    for (const int calls : {0, 1}) {
      std::ranges::copy(line, address);
      ASSERT_TRUE(harness.run(before) == expected && reader.calls == calls)
          << (calls == 0 ? "present" : "refused");
      ASSERT_TRUE(std::equal(written.begin(), written.end(), address));
      window_.mark_absent(page);
    }
    reader.has_line = true;
    for (size_t i = 0; i < line.size(); ++i) address[i] = ~line[i];
    const std::vector<uint8_t> absent(address, address + line.size());
    ASSERT_TRUE(harness.run(before) == expected && reader.calls == 2) << "from a line";
    ASSERT_TRUE(std::ranges::equal(line, written) &&
                std::equal(absent.begin(), absent.end(), address));

    auto general = before.general;
    general[Xbyak::Operand::RSP] = expected.general[Xbyak::Operand::RSP];
    ASSERT_EQ(reader.registers.general, general);
    ASSERT_EQ(reader.registers.rip, load.address());
    ASSERT_EQ(reader.registers.flags & (kStatusFlags | kDirectionFlag), before.flags);
  }
  EXPECT_GE(tried.size(), 33U);
  EXPECT_EQ(shapes.size(), 2U + 3 + 4 + 1);
}

TEST(LoadTest, RefusesWhatAStubCannotStandFor) {
  const std::map<std::string, Load::Code> refused{
      {"a store", {0x48, 0x89, 0x07}},
      {"an addition to memory", {0x48, 0x01, 0x07}},
      {"an exchange of two words", {0x48, 0x0f, 0xc7, 0x0f}},
      {"a bit that may lie beyond the operand", {0x48, 0x0f, 0xab, 0x07}},
      {"an exchange with the stack pointer", {0x48, 0x87, 0x27}},
      {"a call", {0xff, 0x17}},
      {"a string copy", {0xa5}},
      {"a load from the stack", {0x48, 0x8b, 0x04, 0x24}},
      {"a load of the stack pointer", {0x48, 0x8b, 0x27}},
      {"a load relative to rip", {0x48, 0x8b, 0x05}},
      {"a load from fs", {0x64, 0x48, 0x8b, 0x07}},
      {"a short address", {0x67, 0x8b, 0x07}},
      {"an aligned vector", {0x66, 0x0f, 0x6f, 0x07}},
      {"a masked vector", {0x62, 0xf1, 0x7c, 0x09, 0x10, 0x07}},
      {"a division", {0x48, 0xf7, 0x37}},
      {"no memory", {0x48, 0x89, 0xc7}},
      {"no instruction", {0x06}}};
  for (const auto& [what, code] : refused) EXPECT_FALSE(Load::decode(0x400000, code)) << what;
}

}  // namespace
}  // namespace pagelend::lines
