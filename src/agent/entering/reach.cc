#include "agent/entering/reach.h"

#include <sys/mman.h>

#include <bit>
#include <utility>

namespace pagelend::agent {
namespace {

constexpr size_t kBits = 64;
constexpr uint8_t kCall = 0xe8;
constexpr uint8_t kJump = 0xe9;
constexpr uint8_t kShortJump = 0xeb;
constexpr uint8_t kLea = 0x8d;

/// `code` is one instruction without its prefixes.
std::optional<ptrdiff_t> distance_of_branch(Code code, Instruction::Flow flow) {
  const bool is_direct = code[0] == kCall || code[0] == kJump || code[0] == kShortJump;
  if (!is_direct && flow != Instruction::Flow::may_branch) return std::nullopt;
  if (code.size() == 2) return static_cast<int8_t>(code[1]);
  return value_at<int32_t>(code, code.size() - sizeof(int32_t));
}

/// The same for a call of a function, or of the kernel.
bool is_call(Code code) {
  return code[0] == kCall || (code[0] == 0xff && (code[1] >> 3U & 7U) == 2) ||
         (code[0] == 0x0f && code[1] == 0x05);
}

bool is_pop(Code code) { return (code[decode(code).opcode_at] & 0xf8U) == 0x58; }

/// Those of an instruction that has a ModRM byte, as the numbers of registers.
struct Operands {
  Operands(Code code, Instruction instruction) : opcode(code[instruction.opcode_at]) {
    const unsigned prefix = instruction.opcode_at > 0 ? code[instruction.opcode_at - 1] : 0;
    const unsigned rex = (prefix & 0xf0U) == 0x40 ? prefix : 0;
    const unsigned both = value_at<uint8_t>(code, instruction.opcode_at + 1);
    named = (rex & 4U) << 1U | (both >> 3U & 7U);
    if (both >= 0xc0) other = (rex & 1U) << 3U | (both & 7U);
  }

  bool loads() const { return opcode == 0x8b || opcode == kLea; }
  /// A `mov`, a `xor`, or arithmetic with a constant.
  bool changes_other() const {
    return opcode == 0x89 || opcode == 0x31 || opcode == 0x81 || opcode == 0x83;
  }
  bool calls_or_jumps() const { return opcode == 0xff && (named == 2 || named == 4); }

  uint8_t opcode;
  unsigned named = 0;
  /// Nothing if it is in memory.
  std::optional<unsigned> other;
};

/// Whether the code soon goes to the address that a register holds now.
bool is_called(Code code, unsigned name) {
  constexpr int kMostInstructions = 8;
  for (int left = kMostInstructions; left > 0; --left) {
    const Instruction next = decode(code);
    if (next.bytes == 0) break;
    const Operands operands(code, next);
    if (operands.calls_or_jumps()) return operands.other == name;
    const bool keeps_it = operands.loads() ? operands.named != name
                                           : operands.changes_other() && operands.other != name;
    if (!keeps_it) break;
    code = code.subspan(next.bytes);
  }
  return false;
}

}  // namespace

// Without room for its marks it reaches nothing.
Reach::Reach(const ProgramFile& file, Code section, uintptr_t address)
    : file_(file), address_(address), slots_(file.section_named(".got")) {
  const size_t count = section.size() / kBits + 1;
  const long start = sys(SYS_mmap, 0, count * sizeof(Marks), PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (failed(start)) return;
  section_ = section;
  marks_ = {reinterpret_cast<Marks*>(start), count};
}

Reach::~Reach() { sys(SYS_munmap, marks_.data(), marks_.size_bytes()); }

void Reach::mark(uint64_t Marks::* kind, size_t at) {
  if (at < section_.size()) marks_[at / kBits].*kind |= uint64_t{1} << at % kBits;
}

bool Reach::is_marked(uint64_t Marks::* kind, size_t at) const {
  return at < section_.size() && (marks_[at / kBits].*kind >> at % kBits & 1U) != 0;
}

bool Reach::has(uintptr_t address) const { return is_marked(&Marks::reached, address - address_); }

void Reach::follow_function(Range function) {
  add(function_ = function);
  spread(function);
  function_ = {};
}

void Reach::follow_all() {
  file_.for_each_function([this](Range function) { add(function); });
  file_.for_each_function([this](Range function) { follow_function(function); });
  spread(job::kEverywhere);
}

void Reach::add(Range function) {
  mark(&Marks::reached, function.start - address_);
  if (!function.empty()) mark(&Marks::behind_function, function.end - address_);
}

// A function may end in a call that does not return. And one whose callee starts by taking its
// return address has data there.
void Reach::follow(size_t at) {
  mark(&Marks::followed, at);
  const Instruction instruction = decode(section_.subspan(at));
  if (instruction.bytes == 0) return;
  const Code code = section_.subspan(at, instruction.bytes).subspan(instruction.opcode_at);
  const size_t next = at + instruction.bytes;
  if (!function_.empty()) follow_switch(code, address_ + next);
  if (instruction.distance_at != 0) follow_pointer(at, instruction);
  if (const std::optional<ptrdiff_t> distance = distance_of_branch(code, instruction.flow)) {
    const size_t target = next + *distance;
    mark(&Marks::reached, target);
    if (code[0] == kCall && target < section_.size() && is_pop(section_.subspan(target))) return;
  }
  if ((instruction.flow != Instruction::Flow::leaves || is_call(code)) &&
      !is_marked(&Marks::behind_function, next)) {
    mark(&Marks::reached, next);
  }
}

// A table has distances from itself, and is named by `lea table(%rip)`. Or it has addresses, and is
// named by `jmp *table(, %register, 8)`. No other constants lead into the function that names them.
void Reach::follow_switch(Code code, uintptr_t next) {
  const bool has_distances = code[0] == kLea && (code[1] & 0xc7U) == 0x05;
  const bool has_addresses = code[0] == 0xff && code[1] == 0x24 && (code[2] & 0xc7U) == 0xc5;
  if (!has_distances && !has_addresses) return;
  const uintptr_t table =
      (has_distances ? next : 0) + value_at<int32_t>(code, code.size() - sizeof(int32_t));
  const Code entries = file_.constants_at(table);
  // Nothing says where it ends, and other tables follow. Its rare cases may lie in a part apart.
  constexpr int kMostElsewhere = 32;
  int elsewhere = 0;
  uintptr_t last = 0;
  for (size_t at = 0; at < entries.size() && elsewhere < kMostElsewhere;
       at += has_distances ? 4 : 8) {
    const uintptr_t target =
        has_distances ? table + value_at<int32_t>(entries, at) : value_at<uintptr_t>(entries, at);
    if (target - address_ >= section_.size()) return;
    if (std::exchange(last, target) != target) ++elsewhere;
    if (!function_.contains(target)) continue;
    mark(&Marks::reached, target - address_);
    elsewhere = 0;
  }
}

// Rust calls the C library through the global offset table, and a program with musl that can lie at
// any address starts by `lea function(%rip), %rax` and `jmp *%rax`.
void Reach::follow_pointer(size_t at, Instruction instruction) {
  const Code code = section_.subspan(at);
  const Operands operands(code, instruction);
  uintptr_t target =
      address_ + at + instruction.bytes + value_at<int32_t>(code, instruction.distance_at);
  const bool is_slot = operands.opcode != kLea;
  if (is_slot ? target - slots_.sh_addr >= slots_.sh_size : target - address_ >= section_.size())
    return;
  if (!operands.calls_or_jumps() &&
      !(operands.loads() && is_called(code.subspan(instruction.bytes), operands.named))) {
    return;
  }
  if (is_slot) target = file_.pointer_at(slots_, target - slots_.sh_addr);
  mark(&Marks::reached, target - address_);
}

void Reach::spread(Range range) {
  range = range.within({address_, address_ + section_.size()});
  const size_t end = range.end - address_;
  for (bool is_done = range.empty(); !std::exchange(is_done, true);) {
    for (size_t at = range.start - address_; at < end;) {
      const Marks& marks = marks_[at / kBits];
      const uint64_t open = (marks.reached & ~marks.followed) >> at % kBits;
      at += open == 0 ? kBits - at % kBits : std::countr_zero(open);
      if (open == 0 || at >= end) continue;
      follow(at);
      is_done = false;
    }
  }
}

}  // namespace pagelend::agent
