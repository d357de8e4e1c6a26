#pragma once

#include <deque>

#include "ahead/scout/code_buffer.h"
#include "ahead/scout/instruction.h"

namespace pagelend::ahead {

/// Writes the code that turns the addresses of one block into pointers, to the job's own memory or
/// to a copy. That code needs two registers. It takes dead ones, or else borrows them from the
/// program for as long as it can.
class AccessWriter {
 public:
  /// In a blind run, a patched load reads zeros and logs its address.
  AccessWriter(CodeBuffer& code, bool is_blind) : code_(code), is_blind_(is_blind) {}

  /// Call before each instruction, which is the first of `rest`.
  void begin(std::span<const Instruction> rest);

  /// Emits code that leaves, in the returned register, a pointer to the operand's bytes. A store
  /// takes its low half, as an offset in the span.
  Xbyak::Reg64 reach(const ZydisDecodedOperand& operand);

  /// Emits code that computes the operand's address, leaving its segment aside.
  void compute_address(const Xbyak::Reg64& into, const ZydisDecodedOperand& operand);

  /// A register that the instruction does not use, and that `reach` has not given.
  Xbyak::Reg64 spare();

  /// Emits code that gives the program these registers back, if they are borrowed.
  void give_back(RegisterSet registers = kAllRegisters);

  /// Emits the exits for addresses that are not in the line table. Call it after the block.
  void finish();

 private:
  struct Miss {
    Xbyak::Label start;
    Xbyak::Label resume;
    Exit exit;
    /// What was subtracted from the address.
    Xbyak::RegExp tag;
    uint64_t rip = 0;
  };

  Xbyak::Reg64 take(RegisterSet barred);
  void look_up(const Xbyak::Reg64& pointer, const Xbyak::Reg64& slot, bool writes, uint16_t size);
  void log_probe(const Xbyak::Reg64& pointer, const Xbyak::Reg64& scratch,
                 const Xbyak::Label& done);

  CodeBuffer& code_;
  bool is_blind_;
  std::span<const Instruction> rest_;
  RegisterSet borrowed_ = 0;
  /// For the present instruction.
  RegisterSet taken_ = 0;
  std::deque<Miss> misses_;
};

}  // namespace pagelend::ahead
