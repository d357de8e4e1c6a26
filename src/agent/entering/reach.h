#pragma once

#include "agent/entering/program_file.h"

namespace pagelend::agent {

/// The instructions of a section to which control can flow from the starts of functions. Anything
/// else may be data, however much it looks like code. A pointer is followed only if it is
/// a constant, and is plainly called.
class Reach {
 public:
  /// All addresses are the file's.
  Reach(const ProgramFile& file, Code section, uintptr_t address);
  Reach(const Reach&) = delete;
  Reach& operator=(const Reach&) = delete;
  ~Reach();

  /// Follows the flow within a function whose ends are known, also through its switches.
  void follow_function(Range function);
  /// Follows it from all functions to wherever it leads, which takes about 5 ms for each megabyte.
  void follow_all();
  /// Whether an instruction has been found to start there.
  bool has(uintptr_t address) const;

 private:
  /// A bit for each of 64 bytes.
  struct Marks {
    uint64_t reached;
    uint64_t followed;
    uint64_t behind_function;
  };

  void mark(uint64_t Marks::* kind, size_t at);
  bool is_marked(uint64_t Marks::* kind, size_t at) const;
  void add(Range function);
  void spread(Range range);
  void follow(size_t at);
  void follow_switch(Code code, uintptr_t next);
  void follow_pointer(size_t at, Instruction instruction);

  const ProgramFile& file_;
  Code section_;
  uintptr_t address_;
  /// The global offset table.
  Elf64_Shdr slots_;
  std::span<Marks> marks_;
  /// The one that is being followed by itself.
  Range function_;
};

}  // namespace pagelend::agent
