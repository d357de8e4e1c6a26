#pragma once

#include <xbyak/xbyak.h>

#include "ahead/scout/machine_state.h"

namespace pagelend::ahead {

/// Holds translated code, the state that it works on, and the ways into and out of it.
/// Translated code keeps the program's registers in the processor's own, the stack pointer too.
class CodeBuffer : public Xbyak::CodeGenerator {
 public:
  CodeBuffer();
  CodeBuffer(const CodeBuffer&) = delete;
  CodeBuffer& operator=(const CodeBuffer&) = delete;
  ~CodeBuffer() override;

  MachineState& state() const { return *state_; }

  /// Runs the code at `state().resume` until it exits.
  void enter() const { enter_(); }

  /// Whether another block surely fits.
  bool has_room() const;
  /// Drops all translated code.
  void clear();

  /// Makes the near jump that ends at `end` go to `code`.
  void link(uint64_t end, const uint8_t* code);
  /// Lets indirect branches to `target` find their way without an exit.
  void remember_jump(uint64_t target, const uint8_t* code);

  /// The operand that names a part of the state.
  static Xbyak::RegExp at(const void* field) { return {reinterpret_cast<size_t>(field)}; }

  // These emit code, which changes no register or flag unless it says so.
  void store(uint64_t& field, uint64_t value);
  void exit(Exit exit);
  /// Goes to the program's address in `value`. Changes the flags.
  void jump_indirect() { jmp(jump_indirect_, T_NEAR); }

 private:
  explicit CodeBuffer(uint8_t* mapping);
  void emit_vector_moves(bool loading);
  void emit_enter();
  void emit_leave();
  void emit_jump_indirect();

  MachineState* state_;
  void (*enter_)() = nullptr;
  const uint8_t* leave_ = nullptr;
  const uint8_t* jump_indirect_ = nullptr;
  size_t fixed_bytes_ = 0;
};

}  // namespace pagelend::ahead
