#pragma once

#include <xbyak/xbyak.h>

#include <functional>

#include "ahead/verifier/verified_code.h"

namespace pagelend::verifier {

using namespace Xbyak::util;  // NOLINT(*-using-namespace)
using Writer = Xbyak::CodeGenerator;
using Code = std::vector<uint8_t>;

inline Code assembled(const std::function<void(Writer&)>& write) {
  Code code(4096);
  Writer writer(code.size(), code.data());
  write(writer);
  code.resize(writer.getSize());
  return code;
}

inline Writer& in_span(Writer& writer) {
  writer.putSeg(gs);
  return writer;
}

inline void jump_through_table(Writer& writer, const Xbyak::Reg64& slot = rax,
                               int64_t table = -kJumpTableBytes) {
  in_span(writer).jmp(qword[slot * 8 + table]);
}

}  // namespace pagelend::verifier
