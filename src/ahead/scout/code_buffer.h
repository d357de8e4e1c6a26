#pragma once

#include <xbyak/xbyak.h>

#include <deque>
#include <optional>

#include "ahead/scout/machine_state.h"
#include "ahead/scout/runner.h"
#include "ahead/verifier/verified_code.h"

namespace pagelend::ahead {

/// Assembles one block at a time for a runner, and hands it to the verifier. It has the ways into
/// and out of translated code, which keeps the program's registers in the processor's own.
class CodeBuffer : public Xbyak::CodeGenerator {
 public:
  /// The runner leaves verified code by the first. It starts at the second, and carries out the
  /// orders. The third is for going on at a block that has no slot of its own.
  static constexpr uint16_t kExitSlot = 0;
  static constexpr uint16_t kEnterSlot = 1;
  static constexpr uint16_t kPassingSlot = 2;
  /// The size of a landing.
  static constexpr size_t kLandingBytes = 10;

  /// A direct branch of the program's. `other_way` is 0 if it has no condition.
  struct Branch {
    size_t end_of_jump = 0;
    uint64_t target = 0;
    uint64_t other_way = 0;
  };

  explicit CodeBuffer(const Runner& runner);

  MachineState& state() const { return *state_; }

  /// Whether another block surely fits.
  bool has_room() const;
  /// Drops all translated code.
  void clear();

  /// The offset that the next instruction will have among all code.
  size_t here() const { return verified_.size() + getSize(); }
  /// Ends the block. False if the verifier has refused it, and it is gone.
  bool commit();
  /// A slot that leads to this offset, once its block is committed.
  uint16_t new_slot(size_t offset);
  uint16_t next_slot() const { return slots_; }
  void publish(uint16_t slot, size_t offset) { verified_.publish(slot, offset); }
  /// Makes the near jump that ends at `end` go to `offset`.
  void link(size_t end, size_t offset) { verified_.link(end, offset); }
  /// Takes any number.
  Branch branch(uint32_t number) const {
    return number < branches_.size() ? branches_[number] : Branch{};
  }
  /// Lets indirect branches to `target` find their way without an exit.
  void remember_jump(uint64_t target, uint16_t slot);

  // These emit code, which changes no register or flag unless it says so.

  /// These two emit the prefixes of the instruction that takes the operand.
  Xbyak::RegExp in_span(const Xbyak::RegExp& offset);
  Xbyak::RegExp at(const void* field) { return in_span(offset_of(field)); }
  size_t offset_of(const void* field) const;

  void store(uint64_t& field, uint64_t value);
  void push_register(const Xbyak::Reg64& value);
  void pop_register(const Xbyak::Reg64& into);
  void jump_to(size_t offset);
  void jump_if(unsigned condition, const Xbyak::Label& label);
  /// Goes to the slot that the operand names, and changes `through`.
  void jump_to_slot(const Xbyak::Reg64& through, const Xbyak::Operand& slot);
  /// A jump by the table changes rax, so each slot of translated code leads to one of these.
  void landing();
  void exit(Exit exit);
  /// The exit of a branch that is not linked. A third of all code would be these, if each held its
  /// addresses.
  void exit_at(const Branch& branch);
  /// An exit after which the strand goes on with what follows.
  void exit_and_resume(Exit exit);
  /// Goes to the program's address in rax, whose own value is in the state. Changes the flags.
  void jump_indirect() { jump_to(jump_indirect_); }

 private:
  void emit_vector_moves(bool loading);
  void emit_ways_in_and_out();
  void emit_jump_indirect();

  MachineState* state_;
  verifier::VerifiedCode verified_;
  /// Of the block that is being written.
  std::vector<std::pair<uint16_t, size_t>> new_slots_;
  uint16_t slots_ = kPassingSlot + 1;
  uint16_t fixed_slots_ = 0;
  std::deque<Branch> branches_;
  size_t leave_at_branch_ = 0;
  size_t leave_ = 0;
  size_t jump_indirect_ = 0;
};

}  // namespace pagelend::ahead
