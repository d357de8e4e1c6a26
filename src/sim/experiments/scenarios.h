#pragma once

#include <filesystem>
#include <string>

#include "sim/experiments/traffic.h"

namespace pagelend::sim {

struct ScenarioOptions {
  size_t nodes = 800;
  size_t node_pages = 8192;
  /// For `herd`: how many nodes have no job.
  size_t idle = 80;
  /// For the others: by how much jobs overflow their nodes, as a share of the idle memory.
  double demand = 1.0;
  Duration warm_up = 8s;
  Duration measured = 12s;
  /// For `trace`.
  std::filesystem::path trace;
  /// Whether its pages are loaded in a random order, and not in that of their numbers.
  bool shuffle = false;
  uint64_t seed = 1;
};

/// Their names and what they are, for the program's help.
const std::vector<std::pair<std::string, std::string>>& scenarios();

/// Throws std::runtime_error if the options make no such traffic.
Traffic make_traffic(const std::string& scenario, const ScenarioOptions& options);

}  // namespace pagelend::sim
