#pragma once

#include "heap/link/agent_link.h"
#include "heap/linux/userfault_memory.h"
#include "jobs/held_userfaults.h"

namespace pagelend::pager {

/// The lanes that a node gives to its processes.
struct LaneSetting {
  /// By the node's cores and memory, unless PAGELEND_LANES is set. That is for tests: it has the
  /// number of lanes, and may go on with a colon and the logarithm of a stripe's bytes.
  static LaneSetting for_node(size_t memory_bytes);

  job::Stripes stripes;
  bool is_forced = false;
};

/// Gets one process its lanes, just before it is paged. Only its agent can make them. A forked
/// child has those of its parent.
class ProcessLanes {
 public:
  struct Parts {
    Timers& timers;
    job::Stripes stripes;
    /// /dev/userfaultfd, or a negative number.
    int device;
    HeldUserfaults& held;
    const AddressSpace& space;
    Userfault& userfault;
    UserfaultMemory& memory;
    /// It is called when `memory` has another descriptor to poll.
    std::function<void()> added;
    /// And this when the process has stripes.
    std::function<void()> opened;
  };

  explicit ProcessLanes(Parts parts) : parts_(std::move(parts)) {}

  /// Call it until it is true, before any of the process's arena is paged. From then on it has
  /// lanes, or never will.
  bool settle(AgentLink& agent);
  /// The agent's Kind::lane.
  void receive(Parcel& parcel);

 private:
  bool open(AgentLink& agent);

  Parts parts_;
  std::optional<Time> asked_at_;
  bool is_settled_ = false;
  /// Until all have come. They see to the last close of those below.
  std::vector<Userfault> received_;
  /// Each lane, with the page by which it is to hear of every fork.
  std::vector<std::pair<BlockingUserfault, uintptr_t>> anchors_;
  std::shared_ptr<const bool> are_anchored_;
};

}  // namespace pagelend::pager
