#pragma once

#include "ahead/scout/job_memory.h"
#include "ahead/scout/machine_state.h"

namespace pagelend::ahead {

/// Each strand's copy of the thread's stack. The stack pointer keeps the program's value. Code
/// reaches the copy with no look-up, by the gs prefix and an address of 32 bits. Whatever else such
/// an access can reach is reserved here, and traps.
class Stacks {
 public:
  Stacks();
  Stacks(const Stacks&) = delete;
  Stacks& operator=(const Stacks&) = delete;
  ~Stacks();

  /// Gives the first strand the thread's stack, and uses it. A run that is not `long_lived` gets
  /// only the nearest frames.
  void load(const JobMemory& job, const Registers& registers, bool long_lived);
  /// Gives another the nearest frames of the first.
  void split(size_t strand, uint64_t stack_pointer);
  /// Sets this thread's gs base.
  void use(size_t strand) const;

  bool has(size_t strand, uint64_t address) const {
    return address - bottom_ < tops_[strand] - bottom_;
  }
  std::byte* at(size_t strand, uint64_t address) const;

 private:
  std::byte* reserved_;
  /// The program's addresses. All but `pointer_` are the starts of lines.
  uint64_t bottom_ = 0;
  uint64_t pointer_ = 0;
  std::array<uint64_t, kMaxStrands> tops_{};
};

}  // namespace pagelend::ahead
