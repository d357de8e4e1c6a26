#pragma once

#include <gtest/gtest.h>

#include "sim/cluster/heap.h"
#include "sim/cluster/job.h"
#include "sim/experiments/comparison.h"

namespace pagelend::sim {

/// Whole nodes, of which the first run jobs that read their heaps at random. Every read is checked.
class Site : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodePages = 8192;

  void start(size_t count, size_t owners, PageIndex heap, EpochOptions epochs = {}) {
    epochs.seeds = seeds_for(count);
    for (NodeIndex node = 0; node < count; ++node) {
      nodes.push_back(std::make_unique<Node>(world, verdict, node,
                                             NodeOptions{.pages = kNodePages, .epochs = epochs}));
    }
    world.run_for(2s);
    for (const auto& node : std::span(nodes).first(owners)) {
      jobs.emplace_back(*node, std::make_unique<Heap>(*node, heap, node->cache.owner),
                        Behaviour{.pattern = {.pages = heap}, .fills_first = true});
    }
    world.run_for(heap * 100us + 3s);
  }
  void TearDown() override { EXPECT_EQ(verdict.failure(), ""); }

  size_t hosted(NodeIndex node) const { return nodes[node]->cache.memory.hosted(); }
  uint64_t total(uint64_t OwnerCounters::* counter) const {
    uint64_t sum = 0;
    for (const auto& node : nodes) sum += node ? node->cache.owner.counters().*counter : 0;
    return sum;
  }
  /// All jobs' uses in the next second.
  double speed() {
    uint64_t uses = 0;
    for (const Job& job : jobs) uses -= job.uses();
    world.run_for(1s);
    for (const Job& job : jobs) uses += job.uses();
    return static_cast<double>(uses);
  }

  World world{GetParam(), kPageBytesInExperiment};
  Verdict verdict{world};
  std::vector<std::unique_ptr<Node>> nodes;
  std::deque<Job> jobs;
};

}  // namespace pagelend::sim
