#pragma once

#include "agent/attaching/lanes.h"
#include "agent/attaching/link.h"

namespace pagelend::agent {

/// The agent's side of Control::turn. While one is held, the node reads nothing from the
/// userfaultfd, so its holder must not fault on paged memory.
class MoveTurn {
 public:
  /// Shards may go on reading beside a move to the staging area: see Control::lanes_turn.
  enum class Lanes : uint8_t { still, may_be_read };

  /// Waits for a read that the node has begun, unless the node seems to have been stopped. The link
  /// is the agent's own.
  explicit MoveTurn(const Link& link, Lanes lanes = Lanes::still);
  MoveTurn(const MoveTurn&) = delete;
  MoveTurn& operator=(const MoveTurn&) = delete;
  ~MoveTurn();

  bool is_held() const { return is_held_; }

 private:
  const Link& link_;
  LanesStill still_;
  bool is_held_ = false;
};

/// Returns once the node has dealt with every event that it has read.
void await_reading();

}  // namespace pagelend::agent
