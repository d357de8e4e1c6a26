#include "ahead/scout/block_reader.h"

#include <ranges>

namespace pagelend::ahead {
namespace {

constexpr size_t kMaxBlockBytes = 256;
constexpr int kLookAhead = 24;
constexpr RegisterSet kEverything = kAllRegisters | kAllFlags;

}  // namespace

void BlockReader::set_patched(std::span<const PatchedLoad> loads, const lines::Window* window) {
  window_ = window;
  patched_.assign(loads.begin(), loads.end());
  for (Piece& piece : pieces_) piece.size = 0;
  outlines_.fill({});
}

std::optional<Instruction> BlockReader::instruction_at(uint64_t address) {
  Piece& piece = pieces_[address / kPieceBytes % pieces_.size()];
  const size_t skipped = address % kPieceBytes;
  if (piece.start != address - skipped || piece.size < skipped + ZYDIS_MAX_INSTRUCTION_LENGTH) {
    piece.start = address - skipped;
    piece.size = job_.read_present(piece.start, piece.bytes);
    const auto restore = [&piece](const auto& load) {
      for (size_t i = 0; i < std::min<size_t>(load.length, load.original.size()); ++i) {
        const uint64_t offset = load.address + i - piece.start;
        if (offset < piece.size) piece.bytes[offset] = std::byte{load.original[i]};
      }
    };
    std::ranges::for_each(patched_, restore);
    if (window_ != nullptr) std::ranges::for_each(window_->known_patches(), restore);
  }
  if (piece.size <= skipped) return std::nullopt;
  auto found = decode({&piece.bytes[skipped], piece.size - skipped}, address);
  if (found) {
    const bool calls = found->info.meta.category == ZYDIS_CATEGORY_CALL;
    outlines_[address % outlines_.size()] = {.address = address,
                                             .target = calls ? 0 : found->target().value_or(0),
                                             .needs = found->reads | found->addresses,
                                             .kills = found->kills,
                                             .length = found->info.length,
                                             .branches = found->branches(),
                                             .has_condition = found->has_condition()};
  }
  return found;
}

const BlockReader::Outline* BlockReader::outline_at(uint64_t address) {
  const Outline& known = outlines_[address % outlines_.size()];
  return (known.address == address && known.length > 0) || instruction_at(address) ? &known
                                                                                   : nullptr;
}

// Compilers keep no flags across a call, a return or an indirect jump.
RegisterSet BlockReader::live_at(uint64_t address, RegisterSet open, int instructions) {
  RegisterSet live = 0;
  for (; instructions > 0 && open != 0; --instructions) {
    const Outline* known = outline_at(address);
    if (known == nullptr) break;
    const Outline next = *known;
    live |= open & next.needs;
    open &= ~(live | next.kills);
    address += next.length;
    if (!next.branches) continue;
    if (next.target == 0) return live | (open & ~kAllFlags);
    if (next.has_condition) live |= live_at(address, open, instructions = instructions * 2 / 3);
    address = next.target;
  }
  return live | open;
}

std::vector<Instruction> BlockReader::block_at(uint64_t address, bool is_long) {
  std::vector<Instruction> block;
  for (const uint64_t end = address + kMaxBlockBytes; address < end;) {
    const std::optional<Instruction> next = instruction_at(address);
    if (!next) break;
    Instruction& last = block.emplace_back(*next);
    const auto load = std::ranges::find(patched_, address, &PatchedLoad::address);
    if (load != patched_.end()) last.patch = &*load;
    address = last.next();
    if (last.branches() && !(is_long && last.has_condition() && last.target() > address)) break;
  }
  RegisterSet live = block.empty() || (block.back().branches() && !block.back().has_condition())
                         ? 0
                         : live_at(address, kEverything, kLookAhead);
  for (Instruction& each : std::views::reverse(block)) {
    const std::optional<uint64_t> target = each.target();
    if (each.branches()) {
      const bool leaves = !target || each.info.meta.category == ZYDIS_CATEGORY_CALL;
      live |= each.live_at_target =
          leaves ? kAllRegisters : live_at(*target, kEverything, kLookAhead);
    }
    each.live_after = live;
    live = each.live_in_access() | each.addresses;
  }
  return block;
}

}  // namespace pagelend::ahead
