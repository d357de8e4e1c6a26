#pragma once

#include "agent/attaching/link.h"

namespace pagelend::agent {

/// The agent's side of Control::turn. While one is held, the node reads nothing from the
/// userfaultfd, so its holder must not fault on paged memory.
class MoveTurn {
 public:
  /// Waits for a read that the node has begun, unless the node seems to have been stopped. The link
  /// is the agent's own.
  explicit MoveTurn(const Link& link);
  MoveTurn(const MoveTurn&) = delete;
  MoveTurn& operator=(const MoveTurn&) = delete;
  ~MoveTurn();

  bool is_held() const { return is_held_; }

 private:
  const Link& link_;
  bool is_held_ = false;
};

/// Returns once the node has dealt with every event that it has read.
void await_reading();

}  // namespace pagelend::agent
