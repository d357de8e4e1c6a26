#include <gtest/gtest.h>

#include "sim/experiments/comparison.h"
#include "sim/experiments/scenarios.h"

namespace pagelend::sim {
namespace {

double disk_reads(const std::string& policy, const Traffic& traffic) {
  return measure(policy, traffic, 500ms, 1)["measured"]["disk"];
}

// With uniform keys, a full cache misses in proportion to what it lacks, whatever its policy.
TEST(Yardsticks, MatchArithmeticOnUniformKeys) {
  const Traffic traffic = make_traffic("herd", {.nodes = 20, .node_pages = 1024, .idle = 2});
  const double uses = 18 * 7000.0 / 8 * 12;
  EXPECT_NEAR(disk_reads("lend-off", traffic) / uses, 1 - 1 / 1.4, 0.01);
  EXPECT_NEAR(disk_reads("exact-lru", traffic) / uses, 1 - 20 / (18 * 1.4), 0.01);
  EXPECT_NEAR(disk_reads("original", traffic) / uses, 1 - 20 / (18 * 1.4), 0.01);
}

TEST(Placement, BeatsRandomWhereIdlenessIsSkewed) {
  const Traffic traffic = make_traffic("uneven", {.nodes = 20, .node_pages = 1024, .demand = 0.5});
  EXPECT_EQ(disk_reads("exact-lru", traffic), 0);
  EXPECT_LT(disk_reads("pagelend", traffic), disk_reads("random", traffic) / 5);
}

TEST(Placement, IsWithinATenthOfExactLruWhenDemandExceedsIdleMemory) {
  const Traffic traffic = make_traffic("uniform", {.nodes = 10, .demand = 1.2});
  EXPECT_LT(disk_reads("pagelend", traffic), 1.1 * disk_reads("exact-lru", traffic));
}

TEST(Placement, WastesFewPushesWhereIdlenessMovesAndIsEnough) {
  const Traffic traffic = make_traffic("moving", {.nodes = 60, .node_pages = 2048, .demand = 0.4});
  const nlohmann::json counts = measure("pagelend", traffic, 500ms, 1)["measured"];
  const double wasted =
      counts["refused"].get<double>() + counts["dropped_within_epoch"].get<double>();
  EXPECT_LT(wasted, 0.02 * counts["accepted"].get<double>());
}

TEST(Placement, BeatsExactLruOnALoop) {
  const Traffic traffic = make_traffic("loop", {.nodes = 20, .node_pages = 1024, .demand = 2});
  EXPECT_LT(disk_reads("pagelend", traffic), 0.8 * disk_reads("exact-lru", traffic));
}

}  // namespace
}  // namespace pagelend::sim
