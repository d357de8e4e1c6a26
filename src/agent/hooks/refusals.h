#pragma once

// Requests for memory that the kernel refuses for their size.

#include "abi/overcommit.h"
#include "agent/attaching/link.h"
#include "agent/base/apart.h"

namespace pagelend::agent {

/// Every machine has this much memory, so the kernel refuses no request up to it for its size.
inline constexpr size_t kModestBytes = size_t{128} << 20U;

/// No node can track more than about a hundred times its memory. A larger request is a program's
/// mistake or its probe, and is left for the kernel to refuse.
inline bool is_absurd(size_t bytes) {
  constexpr size_t kMostTimesTheMachine = 128;
  return bytes > kModestBytes && bytes / kMostTimesTheMachine > ram_and_swap_bytes();
}

inline long explain_refusal(long result) {
  constexpr const char* kReason =
      "the kernel refused memory, and vm.overcommit_memory=2 keeps a job from having more than "
      "the machine has; set it to 0";
  static std::atomic<bool> said;
  Overcommit policy = Overcommit::heuristic;
  if (result == -ENOMEM && !said) try_apart([&] { policy = overcommit_policy(); });
  if (policy == Overcommit::strict && !said.exchange(true)) warn("", kReason);
  return result;
}

}  // namespace pagelend::agent
