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

}  // namespace

// Without room for its marks it reaches nothing.
Reach::Reach(const ProgramFile& file, Code section, uintptr_t address)
    : file_(file), address_(address) {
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
  const bool has_distances = code[0] == 0x8d && (code[1] & 0xc7U) == 0x05;
  const bool has_addresses = code[0] == 0xff && code[1] == 0x24 && (code[2] & 0xc7U) == 0xc5;
  if (!has_distances && !has_addresses) return;
  const uintptr_t table =
      (has_distances ? next : 0) + value_at<int32_t>(code, code.size() - sizeof(int32_t));
  const Code entries = file_.constants_at(table);
  for (size_t at = 0; at < entries.size(); at += has_distances ? 4 : 8) {
    const uintptr_t target =
        has_distances ? table + value_at<int32_t>(entries, at) : value_at<uintptr_t>(entries, at);
    if (target - address_ >= section_.size()) return;
    if (function_.contains(target)) mark(&Marks::reached, target - address_);
  }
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
