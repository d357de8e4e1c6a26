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
