#pragma once

#include <deque>

#include "ahead/scout/code_buffer.h"
#include "ahead/scout/instruction.h"

namespace pagelend::ahead {

/// Writes the code that turns the addresses of one block into pointers to the scout's copies.
/// That code needs two registers, which it borrows from the program for as long as it can.
class AccessWriter {
 public:
  explicit AccessWriter(CodeBuffer& code) : code_(code) {}

  /// Call before each instruction, which is the first of `rest`.
  void begin(std::span<const Instruction> rest);

  /// Emits code that leaves, in the returned register, a pointer to the operand's bytes.
  Xbyak::Reg64 reach(const ZydisDecodedOperand& operand);

  /// Emits code that computes the operand's address, leaving its segment aside.
  void compute_address(const Xbyak::Reg64& into, const ZydisDecodedOperand& operand);

  /// A register that is free until the next `reach`.
  Xbyak::Reg64 spare() { return borrow(spare_); }

  /// Emits code that gives the program these registers back, if they are borrowed.
  void give_back(RegisterSet registers = 0xffff);

  /// Emits the exits for addresses that are not in the line table. Call it after the block.
  void finish();

 private:
  struct Miss {
    Xbyak::Label start;
    const uint8_t* resume = nullptr;
    Exit exit;
    /// What was subtracted from the address.
    Xbyak::RegExp tag;
    uint64_t rip = 0;
  };

  Xbyak::Reg64 borrow(int& role);
  void look_up(ExitKind use, uint16_t size);
  void log_probe(const PatchedLoad& load, const Xbyak::Label& done);

  CodeBuffer& code_;
  std::span<const Instruction> rest_;
  int pointer_ = -1;
  int spare_ = -1;
  std::deque<Miss> misses_;
};

}  // namespace pagelend::ahead
