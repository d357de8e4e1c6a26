#pragma once

#include "lines/interpreter.h"

namespace pagelend::agent {

/// What one thread needs to look ahead. All zeros is a free one.
struct Workplace {
  std::atomic<bool> is_taken;
  /// For each patched load, by a hash, the work that runs from it have done, less the worth of
  /// their finds.
  std::array<uint8_t, 64> debts;
  lines::Interpreter interpreter;
  /// The thread's vector registers, as `xsave` stores them.
  alignas(64) std::array<std::byte, 3072> vectors;
};
using Workplaces = std::array<Workplace, 32>;

/// Runs ahead of the calling thread while it waits in its seat, and tells the node what the thread
/// will miss next. Signals are blocked, and the vector registers saved.
void look_ahead(Workplace& workplace, lines::Seat& seat, const lines::Registers& registers);

}  // namespace pagelend::agent
