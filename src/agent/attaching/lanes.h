#pragma once

// The process's further userfaultfds, each of which watches its stripes of the arena. They are in
// the table of the agent's thread, and all but LanesStill is for that thread and its helpers.

#include <cstddef>
#include <cstdint>

#include "agent/attaching/link.h"

namespace pagelend::agent {

/// Only the device lets an ordinary user's faults inside system calls be served.
int make_userfaultfd(int device, int flags = 0);

/// Carries out Kind::want_lanes and Kind::lane. False for any other request.
bool serve_lanes(const Link& link, const Link::Received& request);
/// A daemon that has died may have begun to use them, and the next one knows nothing of that.
void drop_unopened_lanes();
/// How many a forked child may have to take over.
size_t most_inherited_lanes();

/// The one that watches the address.
int userfaultfd_at(uintptr_t address, int main);
/// Whether another one watches this address than the one before it.
bool starts_stripe(uintptr_t address);
/// Whether a thread waits for the node to read of an unmap, a discard, a move or a fork.
bool has_unread_event(int main);

/// While one exists, shards read no lane, so only the node's loop does: see Control::lanes_turn.
class LanesStill {
 public:
  explicit LanesStill(bool is_needed = true);
  LanesStill(const LanesStill&) = delete;
  LanesStill& operator=(const LanesStill&) = delete;
  ~LanesStill();

  /// Whether the node has also dealt with each event that a shard had read.
  bool is_reached() const;
  /// Returns then, or once the process has lost its node.
  void await() const;

 private:
  bool is_needed_;
};

}  // namespace pagelend::agent
