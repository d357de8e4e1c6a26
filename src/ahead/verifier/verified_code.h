#pragma once

#include <vector>

#include "ahead/verifier/rules.h"

namespace pagelend::verifier {

/// The only writer of the code that a scout runs in its job's memory, and of its jump table.
/// Whatever a translator hands it, a scout that starts at a slot of the table stores only in its
/// span, makes no system call, and leaves this code only by `exit` or by a signal.
///
/// Whoever starts the scout must see to the rest:
/// - The code, the table and the span are the scout's own mappings for as long as it runs, and the
///   span overlaps neither of the others. Its gs base is the span's start.
/// - It has none of the job's signal handlers. Its own have a stack in the span, set with
///   SS_AUTODISARM: its stack pointer may be anything, even the last bytes of that stack.
/// - A handler resumes it unchanged, or at the start of a step. One that skipped a failed `movzx`
///   would leave the jump of that pair with any index.
/// - `exit` and those handlers trust nothing in the span and no register, not even the x87's state
///   or MXCSR.
/// - Loads are not confined, and must be kept from filling holes and from reading devices.
/// - It may loop for ever, or crash. It must still end with the job, and dump no core.
///
/// Call it only while the scout is outside this code. It must serialize before it comes back, or
/// the manuals let it run the bytes that lay there before.
class VerifiedCode {
 public:
  struct Place {
    /// Under 2 GiB, and aligned to a page.
    std::span<uint8_t> code;
    /// Where the scout has that.
    uint64_t address;
    /// If it has fewer than kJumpSlots, the scout must have it mapped over and over.
    std::span<uint64_t> table;
    /// Where each slot leads until it is published.
    uint64_t exit;
  };
  struct Verdict {
    Refusal refusal = Refusal::none;
    /// Of the step in its block, if it is refused.
    size_t offset = 0;
  };

  explicit VerifiedCode(Place place);
  VerifiedCode(const VerifiedCode&) = delete;
  VerifiedCode& operator=(const VerifiedCode&) = delete;

  /// The offset at which the next block will lie.
  size_t size() const { return size_; }
  /// Adds all of the block, or nothing. Its jumps may lead to any step of its own or an earlier
  /// one.
  Verdict append(std::span<const uint8_t> block);
  /// Aims the direct jump that ends at an offset at another step. Its distance must be a word of
  /// four bytes. False if it is refused.
  bool link(size_t jump_end, size_t target);
  /// Has a slot of the table lead to a step. False if none starts at that offset.
  bool publish(uint16_t slot, size_t target);

  /// The code so far never changes again.
  void fix() { fixed_ = size_; }
  /// Drops all other code. Its slots lead to the exit again.
  void clear();

 private:
  enum class Mark : uint8_t { none, step, distance };

  bool has(size_t offset, Mark mark) const { return offset < size() && marks_[offset] == mark; }
  Verdict mark_steps(std::span<const uint8_t> block);

  Place place_;
  size_t size_ = 0;
  size_t fixed_ = 0;
  /// What starts at each byte of the code. Any beyond its size are of a block that was not added.
  std::vector<Mark> marks_;
};

}  // namespace pagelend::verifier
