#pragma once

#include "sim/experiments/queue.h"

namespace pagelend::sim {

struct SleeperOptions {
  /// What the jobs that came first do, once they have filled their heaps.
  enum class Habit : uint8_t {
    asleep,
    /// Twenty uses a second.
    slow,
    /// At full speed, in a part of the heap that is a tenth larger than the node.
    partial,
  };

  /// An eighth of them run sleepers, an eighth the busy jobs that follow, and an eighth bystanders,
  /// which are just as busy but start sooner. The others lend.
  size_t nodes = 800;
  size_t node_pages = 8192;
  Habit habit = Habit::asleep;
  /// How long the sleepers have had their pages when the next jobs start.
  Duration slept = 5s;
  Duration measured = 10s;
  Duration epoch = EpochOptions().epoch;
  uint64_t seed = 1;
  size_t threads = std::thread::hardware_concurrency();
};

/// "pagelend", "exact-lru" and "idle-lru", as for the queue.
const std::vector<std::string>& sleeper_policies();

/// Sleepers overflow all idle memory, and then jobs of 1.5 times their nodes start. For each epoch
/// after they have filled their heaps, `busy`, `slowest` and `bystanders` give those jobs' speed,
/// as a share of the bystanders' last when there are no sleepers. `slowest` is the slowest busy
/// job's.
nlohmann::json run_beside_sleepers(const std::string& policy, const SleeperOptions& options);

}  // namespace pagelend::sim
