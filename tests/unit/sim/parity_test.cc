#include "site.h"

namespace pagelend::sim {
namespace {

/// Two jobs in one rack need 69% of five more racks, of two lenders each.
class Parity : public Site {
 protected:
  Parity() { start(12, 2, kNodePages * 445 / 100, {.racks = racks_for(12, 2)}); }

  /// Gives the part of the rack's pages that are then read from disk.
  double kill_rack() {
    const uint64_t read = total(&OwnerCounters::fetched_disk);
    const size_t lost = hosted(10) + hosted(11);
    for (; nodes.size() > 10; nodes.pop_back()) nodes.back()->host.cut_off();
    for (int second = 0; second < 4; ++second) worst = std::min(worst, speed());
    return static_cast<double>(total(&OwnerCounters::fetched_disk) - read) /
           static_cast<double>(lost);
  }

  double worst = 1e9;
};

TEST_P(Parity, ARacksPagesAreRebuiltFromAQuarterMoreMemory) {
  size_t all = 0;
  size_t stripes = 0;
  for (const auto& node : nodes) {
    all += node->cache.memory.hosted();
    stripes += node->cache.memory.replicas();
  }
  EXPECT_LT(stripes, all / 3);
  const double usual = speed();
  EXPECT_LT(kill_rack(), 0.03);
  EXPECT_GT(worst, 0.8 * usual);
  EXPECT_GT(total(&OwnerCounters::moved), all / 8);
}

TEST_P(Parity, StripesOutlastABadNetwork) {
  world.network.conditions = {.jitter = 50us, .loss = 0.005, .repeat = 0.005, .damage = 0.001};
  world.run_for(5s);
  world.network.conditions = {};
  world.run_for(2s);
  EXPECT_LT(kill_rack(), 0.1);
}

TEST_P(Parity, TheEndOfOneJobLeavesTheOthersPagesProtected) {
  nodes[0]->host.turn([&] {
    jobs.pop_front();
    jobs.emplace_front(*nodes[0],
                       std::make_unique<Heap>(*nodes[0], 4 * kNodePages, nodes[0]->cache.owner),
                       Behaviour{.pattern = {.pages = 4 * kNodePages}, .fills_first = true});
  });
  world.run_for(8s);
  EXPECT_LT(kill_rack(), 0.03);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Parity, testing::Values(1));

}  // namespace
}  // namespace pagelend::sim
