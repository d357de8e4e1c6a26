#pragma once

#include "abi/line_window.h"

namespace pagelend::ahead {

/// The lines that the node has fetched for a process, as a scout reads them. Unlike a stub, it may
/// get a line that is being replaced, which costs only wrong names.
class LineView {
 public:
  /// The window may be null, and must last until the next call.
  void use(const lines::Window* window) { window_ = window; }
  const lines::Window* window() const { return window_; }
  bool is_open() const { return window_ != nullptr; }

  /// The start of the address's line, or null if that has not come.
  const std::byte* find(uint64_t address) const;
  /// Whether a wait for it is over, which it also is once its page has been asked for.
  bool has_come(uint64_t address) const;

 private:
  const lines::Window* window_ = nullptr;
};

}  // namespace pagelend::ahead
