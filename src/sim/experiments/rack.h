#pragma once

#include <nlohmann/json.hpp>
#include <thread>

#include "core/epochs/epochs.h"

namespace pagelend::sim {

struct RackOptions {
  size_t nodes = 800;
  size_t node_pages = 8192;
  size_t rack = 40;
  Duration epoch = EpochOptions().epoch;
  Duration before = 14s;
  Duration after = 60s;
  uint64_t seed = 1;
  size_t threads = std::thread::hardware_concurrency();
};

/// Every other node runs a job of 1.4 times its memory, which waits for its pages and has an `hdd`.
/// One rack then dies at once. Gives `seconds`, with the survivors' counts in each, and `kept`:
/// their uses a second after the loss, as a share of those in the four seconds before it.
nlohmann::json lose_a_rack(const RackOptions& options);

}  // namespace pagelend::sim
