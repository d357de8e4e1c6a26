#pragma once

#include <string>

#include "sim/trials/chaos.h"

namespace pagelend::sim {

struct TrialResult {
  /// The first broken promise, or empty.
  std::string failure;
  /// Of every packet delivered. A seed gives the same digest each time.
  uint64_t digest = 0;
  Probes probes;
};

/// Runs the cluster, clients and faults that `seed` draws, then ends the faults and checks that the
/// cluster recovers. Trials share nothing, so any thread may run one. `prepare` may tamper with the
/// world first.
TrialResult run_trial(
    uint64_t seed, const Narrate& narrate = [](std::string_view) {},
    const std::function<void(World&)>& prepare = [](World&) {});

}  // namespace pagelend::sim
