#pragma once

#include <vector>

#include "abi/line_window.h"
#include "ahead/scout/instruction.h"
#include "ahead/scout/job_memory.h"

namespace pagelend::ahead {

/// Decodes a job's code, as it was before any patch, and finds out which registers are live in it.
class BlockReader {
 public:
  explicit BlockReader(const JobMemory& job) : job_(job) {}

  /// The window, if there is one, has later patches too.
  void set_patched(std::span<const PatchedLoad> loads, const lines::Window* window);
  std::span<const PatchedLoad> patched() const { return patched_; }

  /// The instructions from `address` up to and including the first branch, or fewer. One that
  /// `is_long` goes on past conditional branches forwards. Empty if there is no instruction there.
  std::vector<Instruction> block_at(uint64_t address, bool is_long);

 private:
  static constexpr size_t kPieceBytes = 1024;

  struct Piece {
    uint64_t start = 0;
    size_t size = 0;
    std::array<std::byte, kPieceBytes + ZYDIS_MAX_INSTRUCTION_LENGTH> bytes{};
  };

  /// All that `live_at` needs of an instruction.
  struct Outline {
    uint64_t address = 0;
    uint64_t target = 0;
    RegisterSet needs = 0;
    RegisterSet kills = 0;
    uint8_t length = 0;
    /// Of a branch. Only a direct jump has a `target`.
    bool branches = false;
    bool has_condition = false;
  };

  const Outline* outline_at(uint64_t address);
  std::optional<Instruction> instruction_at(uint64_t address);
  /// Which of `open` may be needed there, as far as this many instructions show.
  RegisterSet live_at(uint64_t address, RegisterSet open, int instructions);

  const JobMemory& job_;
  std::vector<PatchedLoad> patched_;
  const lines::Window* window_ = nullptr;
  std::array<Piece, 8> pieces_;
  std::array<Outline, 1024> outlines_;
};

}  // namespace pagelend::ahead
