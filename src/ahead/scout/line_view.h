#pragma once

#include <vector>

#include "ahead/lines.h"
#include "ahead/stubs/window.h"

namespace pagelend::ahead {

/// The lines that the node has fetched for a process, as a scout reads them. Unlike a stub, it may
/// get a line that is being replaced, which costs only wrong names.
class LineView {
 public:
  /// The window may be null, and must last until the next call.
  void use(const lines::Window* window, std::span<const PatchedLoad> loads);
  bool is_open() const { return window_ != nullptr; }

  /// Whether the thread would look for a line when the instruction at `rip` uses this address.
  bool serves(uint64_t rip, uint64_t address) const;
  /// The start of the address's line, or null if that has not come.
  const std::byte* find(uint64_t address) const;
  /// Whether a wait for it is over, which it also is once its page has been asked for.
  bool has_come(uint64_t address) const;

 private:
  const lines::Window* window_ = nullptr;
  /// In order.
  std::vector<uint64_t> loads_;
};

}  // namespace pagelend::ahead
