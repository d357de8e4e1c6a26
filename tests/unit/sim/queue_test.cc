#include "sim/experiments/queue.h"

#include <gtest/gtest.h>

namespace pagelend::sim {
namespace {

const QueueOptions kSmall{
    .nodes = 12, .node_pages = 2048, .jobs_a_node = 2, .job_length = 3s, .threads = 1};

nlohmann::json run(const std::string& policy, double demand) {
  QueueOptions options = kSmall;
  options.demand = demand;
  return work_through_queue(policy, options);
}

TEST(Queue, YardsticksReadNoDiskWhileEverythingFits) {
  EXPECT_EQ(run("exact-lru", 0.5)["disk_faults"], 0);
  EXPECT_EQ(run("idle-lru", 0.5), run("exact-lru", 0.5));
}

TEST(Queue, TakingTurnsFinishesSoonerThanSharingAShortage) {
  const double with_turns = run("pagelend", 1.5)["last_finish_s"];
  EXPECT_LT(with_turns, 0.85 * run("no-turns", 1.5)["last_finish_s"].get<double>());
}

}  // namespace
}  // namespace pagelend::sim
