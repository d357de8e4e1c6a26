#pragma once

// Where moves lose their watch (see job::Remapping), memory arrives in its place unwatched, and a
// page that is missing would read as zeros. So it has no access until the node watches it.

#include "agent/process.h"

namespace pagelend::agent {

/// It holds for a forked child too, which may never be attached.
bool moves_lose_watch();
/// Call it once the process is attached.
void learn_of_moves();

/// Tells the node, before the kernel is asked, what the unmap of `from` will mean.
void expect_move(Range from, uintptr_t to);

/// Lasts for a hook's mremap, until the node has answered the Call that follows it.
class UnwatchedMove {
 public:
  UnwatchedMove(const Session& session, Range from, size_t new_bytes, int flags);
  UnwatchedMove(const UnwatchedMove&) = delete;
  UnwatchedMove& operator=(const UnwatchedMove&) = delete;
  ~UnwatchedMove();

  /// A negative errno if the move must not be made.
  long refusal() const { return refusal_; }
  void arrived(Range range) { range_ = range; }

 private:
  long close(const Session& session, size_t new_bytes);

  Range range_;
  /// What it gets back, unless that is PROT_NONE.
  int protection_ = PROT_NONE;
  long refusal_ = 0;
};

}  // namespace pagelend::agent
