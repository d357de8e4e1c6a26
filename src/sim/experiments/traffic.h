#pragma once

#include <optional>
#include <vector>

#include "sim/cluster/keys.h"
#include "sim/world/network.h"

namespace pagelend::sim {

/// A job that first loads its pages in order, as from an index, and then uses them at a steady
/// rate, whether or not its misses keep up. So every policy gets exactly the same traffic.
struct PlannedJob {
  NodeIndex node = 0;
  Duration start{};
  Duration end = Duration::max();
  Pattern pattern;
  double uses_a_second = 0;
  /// It uses nothing for the last `rests_for` of each `rests_every`, so its pages grow old.
  Duration rests_every = Duration::max();
  Duration rests_for{};
};

struct Traffic {
  size_t nodes = 0;
  size_t node_pages = 0;
  /// Measuring begins after the warm-up.
  Duration warm_up{};
  Duration length{};
  std::vector<PlannedJob> jobs;

  /// A job that would have no miss on a node of its own.
  bool fits(size_t job) const { return jobs[job].pattern.pages < node_pages * 31 / 32; }
};

/// Counted since the start.
struct Misses {
  uint64_t remote = 0;
  uint64_t disk = 0;
  /// Of both kinds, by jobs that fit their node.
  uint64_t of_lenders = 0;
};

/// A cluster's memory under some policy. Jobs are named by their place in the traffic.
class Policy {
 public:
  virtual ~Policy() = default;

  virtual void start(size_t job) = 0;
  virtual void use(size_t job, std::span<const PageIndex> pages) = 0;
  virtual void end(size_t job) = 0;
  virtual Misses misses() const = 0;
};

/// Plays traffic to a policy as the scheduler runs.
class Player {
 public:
  Player(Scheduler& scheduler, const Traffic& traffic, Policy& policy, uint64_t seed);

 private:
  struct Progress {
    Keys keys;
    PageIndex loaded = 0;
  };

  void step(size_t job);

  Scheduler& scheduler_;
  const Traffic& traffic_;
  Policy& policy_;
  std::vector<Progress> progress_;
};

}  // namespace pagelend::sim
