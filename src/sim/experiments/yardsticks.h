#pragma once

// The policies that pagelend is measured against. They are models, and flatter what they model:
// they see every hit, keep exact ages, use every frame, and their messages take no time.

#include <memory>

#include "sim/experiments/traffic.h"

namespace pagelend::sim {

/// The cluster's memory as one LRU cache. It has no remote misses.
std::unique_ptr<Policy> exact_lru(const Traffic& traffic, const Scheduler& clock, size_t frames);

/// LRU on each node, whose own demand wins, and all idle memory as one LRU cache of their victims.
std::unique_ptr<Policy> exact_idle_lru(const Traffic& traffic, size_t idle_frames);

/// The Global Memory Service of Feeley and others (SOSP 1995).
std::unique_ptr<Policy> original_policy(const Traffic& traffic, const Scheduler& clock,
                                        uint64_t seed);

/// A node's own victim goes to a node drawn uniformly, which gives up its oldest page.
std::unique_ptr<Policy> random_placement(const Traffic& traffic, const Scheduler& clock,
                                         uint64_t seed);

/// LRU on each node, and the disk.
std::unique_ptr<Policy> no_lending(const Traffic& traffic, const Scheduler& clock);

}  // namespace pagelend::sim
