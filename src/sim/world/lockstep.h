#pragma once

#include <deque>

#include "sim/world/world.h"

namespace pagelend::sim {

/// One large cluster in several worlds, which run on threads of their own. No packet arrives sooner
/// than the network's delay, so they need to meet only that often. A run depends on its seed alone,
/// not on the number of threads. Only packets may pass between nodes, and the network is never cut.
class Lockstep {
 public:
  Lockstep(uint64_t seed, size_t page_bytes, size_t threads, const NetworkConditions& network = {});

  /// Where the node must live.
  World& world_of(NodeIndex node) { return parts_[part_of(node)].world; }
  void run_for(Duration duration);

 private:
  static constexpr size_t kParts = 16;

  struct Letter {
    Packet packet;
    Duration arrival;
  };
  /// Letters beyond `count` are kept for their buffers.
  struct alignas(64) Mailbox {
    std::vector<Letter> letters;
    size_t count = 0;
  };
  struct Part {
    Part(uint64_t seed, size_t page_bytes) : world(seed, page_bytes) {}

    World world;
    /// What it has sent to each part. One set is filled while the other is read.
    std::array<std::array<Mailbox, kParts>, 2> sent;
    size_t filling = 0;
  };

  /// Neighbours often have different work, so each part gets them in pairs, or whole racks.
  size_t part_of(NodeIndex node) const { return node / together_ % kParts; }
  void step(size_t index, Duration end);

  size_t threads_;
  size_t together_;
  std::deque<Part> parts_;
};

}  // namespace pagelend::sim
