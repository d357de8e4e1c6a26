#pragma once

#include <map>

#include "ahead/scout/code_buffer.h"
#include "ahead/scout/instruction.h"

namespace pagelend::ahead {

/// Rewrites this program's own code of the runtime into what the verifier accepts, so that not even
/// that runs in the job unverified. Each access gets the gs prefix and an address of 32 bits, and a
/// return address becomes a slot of the table. Throws std::logic_error if the compiler has made
/// something that runtime.h rules out.
class RuntimeWriter {
 public:
  explicit RuntimeWriter(CodeBuffer& code) : code_(code) {}

  /// Emits a call of one of its functions.
  void call(uint64_t function);
  /// Emits all that those calls can reach.
  void finish();

 private:
  void write(const Instruction& instruction);
  void write_access(const Instruction& instruction, const ZydisDecodedOperand& memory);
  void write_question();

  CodeBuffer& code_;
  /// By the address of each branch's target.
  std::map<uint64_t, Xbyak::Label> labels_;
};

}  // namespace pagelend::ahead
