#pragma once

#include <Zydis/Zydis.h>

#include <optional>
#include <vector>

#include "abi/control.h"
#include "abi/line_window.h"

namespace pagelend::lines {

/// An instruction that reads one small operand from memory, and can do so from another place.
class Load {
 public:
  /// Enough of the code at an address for `decode`.
  using Code = std::array<uint8_t, Patch::kMaxBytes>;

  /// One way to put a jump in the load's place. A jump is five bytes long, and a shorter load lends
  /// it the bytes that follow, unchanged: other jumps may lead there. They are the high bytes of
  /// its distance, so only some targets can be reached. Prefixes shift which bytes those are.
  struct Jump {
    size_t prefixes;
    job::Range targets;
  };
  struct Stub {
    std::vector<uint8_t> code;
    /// The address of its plain copy of the load.
    uint64_t fallback;
  };
  struct Agent {
    /// The addresses, in the process, of its Window, its stacks and the agent's `use_lines`.
    uint64_t window;
    uint64_t stacks;
    uint64_t reader;
    /// Where a thread has its Scratch, from its fs base.
    int32_t scratch;
  };

  /// Empty for any other instruction. The code may be anything.
  static std::optional<Load> decode(uint64_t address, const Code& code);

  uint64_t address() const { return address_; }
  const Code& code() const { return code_; }
  /// The bytes on which a patch depends, whichever jump it is.
  job::Range span() const { return {address_, address_ + unpatched().span()}; }

  /// None if the jump would straddle two of the kernel's pages.
  std::vector<Jump> jumps() const;
  /// `target` is one of the jump's.
  Patch patch(const Jump& jump, uint64_t target) const;
  /// The code that stands for the load at `target`. It is shorter than a page.
  Stub stub(uint64_t target, Agent agent) const;

 private:
  static constexpr size_t kJumpBytes = Patch::kJumpBytes;

  Load() = default;
  bool is_movable() const;
  Patch unpatched() const;
  /// The same instruction with its operand in a StubFrame at the top of the stack. Empty if there
  /// is none.
  std::vector<uint8_t> from_stack() const;

  uint64_t address_ = 0;
  Code code_{};
  ZydisDecodedInstruction info_{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands_{};
  size_t memory_ = 0;
};

}  // namespace pagelend::lines
