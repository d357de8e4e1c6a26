// Whatever code the verifier accepts, the processor runs it within a scout's bounds.
#include <vector>

#include "fuzz/input.h"
#include "fuzz/watched_cpu.h"

namespace pagelend::fuzz {
namespace {

using Code = std::vector<uint8_t>;
using Escape = WatchedCpu::Escape;

constexpr size_t kLongestInstruction = 15;

void add(Code& code, std::initializer_list<uint8_t> bytes) { code.insert(code.end(), bytes); }

// Small numbers keep addresses near the bait, and jumps near the code.
uint8_t small(Input& input) {
  return input.one_in(3) ? input.any<uint8_t>() : input.one_of<uint8_t>({0, 0, 0, 1, 0xf8, 0xff});
}

void add_prefixes(Code& code, Input& input) {
  if (input.one_in(3)) add(code, {0x65, 0x67});
  while (input.one_in(3)) {
    add(code,
        {input.one_of<uint8_t>({0x65, 0x67, 0x64, 0x3e, 0x66, 0x66, 0xf2, 0xf3, 0xf0, 0x48})});
  }
}

void add_opcode_map(Code& code, Input& input) {
  const auto any = [&](uint8_t mask, uint8_t set = 0) {
    return static_cast<uint8_t>((input.any<uint8_t>() & mask) | set);
  };
  const auto map = input.one_of<uint8_t>({1, 2, 3});
  const uint8_t unused_register = input.one_in(2) ? 0x78 : 0;
  switch (input.below(8)) {
    case 0:
      return add(code, {0x0f});
    case 1:
      return add(code, {0x0f, input.one_of<uint8_t>({0x38, 0x3a, 0x01, 0xae, 0xc7})});
    case 2:
      return add(code, {0xc4, any(0xe0, map), any(0xff, unused_register)});
    case 3:
      return add(code, {0x62, any(0xf4, map), any(0xff, unused_register | 4U), any(0x67, 8)});
    case 4:
      return add(code, {any(0x0f, 0x40), 0x0f});
    case 5:
      return add(code, {any(0x0f, 0x40)});
    default:
      return;
  }
}

/// A jump through the table, with some of its bytes changed.
Code near_a_table_jump(Input& input) {
  Code code{0x0f, 0xb7, 0xc1, 0x65, 0xff, 0x24, 0xc5, 0x00, 0x00, 0xf8, 0xff};
  while (input.one_in(2)) code[input.below(code.size())] ^= 1U << input.below(8);
  if (input.one_in(2)) {
    const auto prefix = input.one_of<uint8_t>({0x66, 0x67, 0x64, 0x41, 0x42, 0x44, 0x48});
    code.insert(code.begin() + input.one_of({0, 3, 4}), prefix);
  }
  return code;
}

Code candidate(Input& input) {
  if (input.one_in(16)) return near_a_table_jump(input);
  Code code;
  add_prefixes(code, input);
  add_opcode_map(code, input);
  add(code, {input.any<uint8_t>(), input.any<uint8_t>()});
  while (code.size() < kLongestInstruction) add(code, {small(input)});
  if (const verifier::Step step = verifier::judge_step(code); step.length > 0)
    code.resize(step.length);
  return code;
}

// A watch that sees nothing would pass any verifier.
bool sees_escapes(WatchedCpu& cpu) {
  const auto run = [&](const Code& code) {
    WatchedCpu::General registers{};
    registers.fill(cpu.bait());
    std::ranges::copy(code, cpu.place().code.begin());
    return cpu.run(0, code.size(), registers);
  };
  return run({0x65, 0x67, 0x89, 0x00, 0x0f, 0x0b}) == Escape::none &&  // mov gs:[eax], eax
         run({0x67, 0x89, 0x00, 0x0f, 0x0b}) == Escape::store &&       // mov [eax], eax
         run({0xff, 0xe0}) == Escape::jump &&                          // jmp rax
         run({0x0f, 0x05, 0x0f, 0x0b}) == Escape::system_call &&
         run({0xfd, 0x0f, 0x0b}) == Escape::mode;  // std
}

}  // namespace

void run(Input& input) {
  WatchedCpu& cpu = WatchedCpu::instance();
  const WatchedCpu::Scope scope;
  PL_CHECK(sees_escapes(cpu));
  verifier::VerifiedCode code(cpu.place());
  WatchedCpu::General registers{};
  while (!input.empty()) {
    Code block = candidate(input);
    if (!input.one_in(16)) add(block, {0x0f, 0x0b});
    const size_t start = code.size();
    if (code.append(block).refusal != verifier::Refusal::none) continue;
    const verifier::Step first = verifier::judge_step(block);
    code.link(code.size() - input.below(4), input.below(code.size()));
    code.publish(input.below(2), input.below(code.size()));
    const auto other = input.one_of<uint64_t>({0, 1, cpu.bait(), UINT32_MAX, UINT64_MAX});
    for (const uint64_t odd : {cpu.bait(), other}) {
      for (unsigned are_odd = input.any<uint16_t>(); uint64_t& value : registers) {
        value = (are_odd & 1U) != 0 ? odd : cpu.bait();
        are_odd >>= 1U;
      }
      PL_CHECK(cpu.run(start, code.size(), registers) == Escape::none);
      // With another length, the processor would go on in bytes that nobody has judged.
      PL_CHECK(first.flow != verifier::Step::Flow::goes_on || cpu.first_advance() == 0 ||
               cpu.first_advance() == first.length);
    }
  }
}

}  // namespace pagelend::fuzz
