#pragma once

#include <nlohmann/json.hpp>
#include <thread>

#include "core/epochs/epochs.h"

namespace pagelend::sim {

struct RackOptions {
  size_t nodes = 800;
  size_t node_pages = 8192;
  size_t rack = 40;
  /// 100 Gb/s, round trips of 40 µs and `nvme`. Five nodes in 16 run jobs of 2.5 times their
  /// memory.
  bool fast = false;
  size_t job_threads = 1;
  /// No rack dies. Jobs start on a third of the lenders at once, and grow at half the link's speed.
  bool reclaim = false;
  bool lend = true;
  Duration epoch = EpochOptions().epoch;
  Duration before = 14s;
  Duration after = 60s;
  uint64_t seed = 1;
  size_t threads = std::thread::hardware_concurrency();
};

/// Every other node runs a job of 1.4 times its memory, which waits for its pages and has an `hdd`.
/// Uplinks are 5:1. The first rack dies at once, `before` after the jobs have filled their memory.
/// Gives `seconds`, with the survivors' counts in each, and `kept`: their uses a second after the
/// loss, as a share of those in the two seconds before it.
nlohmann::json lose_a_rack(const RackOptions& options);

}  // namespace pagelend::sim
