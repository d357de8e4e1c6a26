#pragma once

#include <bit>
#include <csignal>
#include <cstdint>

namespace pagelend::agent {

using Handler = void (*)(int, siginfo_t*, void*);

/// The kernel's form of what a signal does.
struct Action {
  bool operator==(const Action&) const = default;
  bool has_handler() const {
    const auto plain = std::bit_cast<sighandler_t>(handler);
    return plain != SIG_DFL && plain != SIG_IGN;
  }

  Handler handler;
  uint64_t flags, restorer, mask;
};

}  // namespace pagelend::agent
