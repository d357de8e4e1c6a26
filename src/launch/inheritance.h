#pragma once

// How the processes that accompany a job let go of what they have been handed.

#include <unistd.h>

#include <csignal>
#include <set>
#include <utility>

namespace pagelend {

/// Negative numbers in `kept` are ignored.
inline void close_all_but(const std::set<int>& kept) {
  unsigned first = 0;
  for (const int fd : kept) {
    if (fd < 0) continue;
    if (std::cmp_less(first, fd)) close_range(first, fd - 1, 0);
    first = fd + 1;
  }
  close_range(first, ~0U, 0);
}

/// Closes what the command has inherited too, but for standard error. Whoever is at the other end
/// then notices when the command closes it.
void let_go_of_commands_descriptors();

inline sigset_t all_signals() {
  sigset_t all;
  sigfillset(&all);
  return all;
}

inline void drop_pending_signals() {
  const sigset_t all = all_signals();
  const timespec at_once{};
  while (sigtimedwait(&all, nullptr, &at_once) > 0) {
  }
}

}  // namespace pagelend
