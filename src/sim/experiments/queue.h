#pragma once

#include <nlohmann/json.hpp>
#include <thread>

#include "core/epochs/epochs.h"
#include "sim/cluster/keys.h"

namespace pagelend::sim {

struct QueueOptions {
  size_t nodes = 800;
  /// Of a node that runs jobs.
  size_t node_pages = 8192;
  /// By how much the running jobs overflow their nodes on average, as a share of the idle memory.
  double demand = 1.2;
  size_t jobs_a_node = 4;
  /// The mean length of a job in RAM.
  Duration job_length = 10s;
  size_t job_threads = 1;
  Pattern::Shape shape = Pattern::Shape::uniform;
  /// Lenders that die in a minute. Each comes back empty at once.
  double deaths = 0;
  Duration epoch = EpochOptions().epoch;
  uint64_t seed = 1;
  size_t threads = std::thread::hardware_concurrency();
};

/// "pagelend", "no-turns" (the same, but no job waits for its turn), "exact-lru", and "idle-lru"
/// (exact LRU in the idle memory alone).
const std::vector<std::string>& queue_policies();

/// Half of the nodes take jobs from one queue, and the others lend. A job fills a heap of 1.2 to
/// 1.6 times its node, reads it, and waits for every page. Gives `jobs_an_hour`, `last_finish_s`,
/// `worst_slowdown` against RAM, and `disk_faults`. Every policy gets the same jobs.
nlohmann::json work_through_queue(const std::string& policy, const QueueOptions& options);

}  // namespace pagelend::sim
