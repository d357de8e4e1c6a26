#pragma once

namespace pagelend::agent {

struct [[maybe_unused]] Unmapping {
  struct OfOwnMemory {};
  Unmapping() = default;
  explicit Unmapping(OfOwnMemory /*tag*/) {}
};

}  // namespace pagelend::agent
