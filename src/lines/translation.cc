#include "lines/translation.h"

#include <deque>

#include "lines/lowering.h"

namespace pagelend::lines {
namespace {

using Kind = Op::Kind;

/// No block is begun beyond this. Much of a large function is never run, and is better left out.
constexpr size_t kEnoughOps = 64;

class Translator {
 public:
  Translator(std::span<const uint8_t> code, uint64_t start, std::span<const Patch> patches)
      : code_(code), start_(start), patches_(patches) {
    ZydisDecoderInit(&decoder_, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  }

  Translation translate(uint64_t entry) {
    part_.entries[entry] = 0;
    add_block(entry);
    for (; !open_.empty() && ops().size() < kEnoughOps; open_.pop_front()) {
      if (!places_.contains(open_.front()) && open_.front() - start_ < code_.size()) {
        add_block(open_.front());
      }
    }
    link();
    return std::move(part_);
  }

 private:
  std::vector<Op>& ops() { return part_.ops; }

  void add_block(uint64_t address) {
    for (const size_t first = ops().size();;) {
      Instruction next{.address = address};
      const size_t offset = address - start_;
      const bool is_near_end = offset + ZYDIS_MAX_INSTRUCTION_LENGTH > code_.size();
      if (ops().size() > first && (places_.contains(address) || is_near_end)) {
        return ops().push_back({.kind = Kind::branch,
                                .detail = UINT16_MAX,
                                .constant = static_cast<int64_t>(address)});
      }
      const size_t place = places_[address] = ops().size();
      if (offset >= code_.size() ||
          ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder_, &code_[offset], code_.size() - offset,
                                             &next.info, next.operands.data()))) {
        return ops().push_back({.kind = Kind::stop});
      }
      next.is_patched = std::ranges::count(patches_, address, &Patch::address) > 0;
      if (next.is_patched) part_.entries[address] = place;
      lower(next, ops());
      address += next.info.length;
      if (ops().size() == place) continue;
      const Op last = ops().back();
      if (last.kind == Kind::branch) open_.push_back(last.constant);
      if (next.info.meta.category == ZYDIS_CATEGORY_CALL) {
        part_.entries[address] = ops().size();
      } else if (last.kind == Kind::jump || last.kind == Kind::stop ||
                 (last.kind == Kind::branch && last.detail == UINT16_MAX)) {
        return;
      }
    }
  }

  // A branch to code that is not here goes by way of a jump, which looks it up.
  void link() {
    for (size_t i = 0; i < ops().size(); ++i) {
      if (ops()[i].kind != Kind::branch) continue;
      const int64_t target = ops()[i].constant;
      const auto [place, is_new] = places_.emplace(target, ops().size());
      if (is_new) ops().push_back({.kind = Kind::jump, .constant = target});
      ops()[i].constant = static_cast<int64_t>(place->second);
    }
  }

  ZydisDecoder decoder_{};
  std::span<const uint8_t> code_;
  uint64_t start_;
  std::span<const Patch> patches_;
  Translation part_;
  /// The first op of every instruction.
  std::map<uint64_t, size_t> places_;
  std::deque<uint64_t> open_;
};

}  // namespace

Translation translate(std::vector<uint8_t> code, uint64_t start, uint64_t entry,
                      std::span<const Patch> patches) {
  for (const Patch& patch : patches) {
    for (size_t i = 0; i < patch.length; ++i) {
      if (patch.address + i - start < code.size())
        code[patch.address + i - start] = patch.original[i];
    }
  }
  return Translator(code, start, patches).translate(entry);
}

void ProgramWriter::add(const Translation& part) {
  if (ops_ + part.ops.size() > Program::kMaxOps) program_.has_room = 0;
  if (is_full()) return;
  const size_t first = ops_;
  for (Op op : part.ops) {
    if (op.kind == Kind::branch) op.constant += static_cast<int64_t>(first);
    program_.ops[ops_++] = op;
  }
  for (const auto& [address, op] : part.entries) {
    if (program_.find(address)) continue;
    size_t way = 0;
    while (way + 1 < Program::kEntryWays && program_.entries[Program::entry_of(address, way)] != 0)
      ++way;
    program_.entries[Program::entry_of(address, way)] = address << Program::kOpBits | (first + op);
  }
}

void ProgramWriter::clear() {
  if (ops_ == 0) return;
  for (auto& entry : program_.entries) entry.store(0, std::memory_order_relaxed);
  ops_ = 0;
  program_.has_room = 1;
}

}  // namespace pagelend::lines
