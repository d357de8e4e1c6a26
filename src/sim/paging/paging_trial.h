#pragma once

#include "sim/trials/trial.h"

namespace pagelend::sim {

/// Runs the model jobs that `seed` draws on one node, under the pager's own classes and a fake
/// kernel, while its lenders fail. Trials share nothing, so any thread may run one.
TrialResult run_paging_trial(
    uint64_t seed, const Narrate& narrate = [](std::string_view) {},
    const std::function<void(World&)>& prepare = [](World&) {});

}  // namespace pagelend::sim
