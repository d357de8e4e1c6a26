// Whose pages give way, and to whom.

#include <gtest/gtest.h>

#include "core/owner/allowance.h"
#include "sim/cluster/heap.h"
#include "sim/cluster/job.h"
#include "sim/experiments/comparison.h"

namespace pagelend::sim {
namespace {

constexpr PageIndex kNode = 4096;
constexpr Duration kEpoch = 500ms;

class GivingWay : public testing::TestWithParam<uint64_t> {
 protected:
  void TearDown() override { EXPECT_EQ(verdict.failure(), ""); }

  void start(NodeIndex count) {
    const NodeOptions options{.pages = kNode, .epochs = {.seeds = seeds_for(count)}};
    for (NodeIndex node = 0; node < count; ++node)
      nodes.emplace_back(world, verdict, node, options);
    run(4);
  }
  void run(int epochs) { world.run_for(epochs * kEpoch); }

  /// The job then sleeps.
  Job& fill(NodeIndex index, PageIndex pages, uint32_t user = 0) {
    Node& node = nodes[index];
    Job& job = jobs.emplace_back(
        node,
        std::make_unique<Heap>(node, pages, node.cache.owner, true,
                               &allowances.emplace_back(Allowance{.user = user})),
        Behaviour{.pattern = {.pages = pages}, .uses = pages, .fills_first = true});
    EXPECT_TRUE(world.run_until([&] { return job.finished(); }, 20s));
    return job;
  }
  static Job& wake(Job& job, PageIndex pages = 0) {
    job.change({.pattern = {.pages = pages != 0 ? pages : job.region().size()}});
    return job;
  }
  static void pause(Job& job) { job.change({.pattern = {.pages = 1}, .uses = 0}); }

  /// Its uses in the next epoch.
  double speed(const Job& job) {
    const uint64_t before = job.uses();
    run(1);
    return static_cast<double>(job.uses() - before);
  }
  double speed_alone(PageIndex pages) {
    const Job& job = wake(fill(0, pages));
    run(9);
    const double alone = speed(job);
    jobs.clear();
    run(8);
    return alone;
  }
  /// From its tenth epoch to its thirtieth.
  double lowest_speed(const Job& job) {
    run(9);
    double lowest = speed(job);
    for (int epoch = 0; epoch < 20; ++epoch) lowest = std::min(lowest, speed(job));
    return lowest;
  }

  World world{GetParam(), kPageBytesInExperiment};
  Verdict verdict{world};
  std::deque<Node> nodes;
  std::deque<Allowance> allowances;
  std::deque<Job> jobs;
};
INSTANTIATE_TEST_SUITE_P(Seeds, GivingWay, testing::Range<uint64_t>(1, 4));

TEST_P(GivingWay, SleepersThatFillEveryNodeMakeRoomForABusyJob) {
  start(4);
  const double alone = speed_alone(2 * kNode);
  for (NodeIndex node = 1; node < 4; ++node) fill(node, kNode * 3 / 2);
  run(8);
  EXPECT_GE(lowest_speed(wake(fill(0, 2 * kNode))), 0.8 * alone);
}

TEST_P(GivingWay, ASleeperLeavesItsShareToABusyNeighbourUntilItWakes) {
  start(1);
  const double alone = speed_alone(kNode * 3 / 4);
  Job& sleeper = fill(0, 2 * kNode);
  run(8);
  EXPECT_GE(lowest_speed(wake(fill(0, kNode * 3 / 4))), 0.8 * alone);
  wake(sleeper, kNode / 4);
  run(60);
  EXPECT_GE(speed(sleeper), 0.8 * alone);
}

TEST_P(GivingWay, SleepersKeepTheirPagesWhileNobodyNeedsThem) {
  start(3);
  for (NodeIndex node = 0; node < 3; ++node) fill(node, kNode * 9 / 8);
  run(100);
  for (const Node& node : nodes) EXPECT_GT(node.cache.resident.size(), kNode * 7 / 8);
}

TEST_P(GivingWay, AJobThatFitsLosesNoPageToGuestsWhetherItRunsOrSleeps) {
  start(3);
  const Job& running = wake(fill(1, kNode / 2));
  const Job& sleeping = fill(2, kNode / 2);
  wake(fill(0, 3 * kNode));
  run(120);
  EXPECT_GT(nodes[1].cache.memory.hosted(), kNode / 4);
  EXPECT_EQ(running.region().counters().evicted, 0);
  EXPECT_EQ(sleeping.region().counters().evicted, 0);
}

TEST_P(GivingWay, AJobThatComputesWithoutFaultsIsNotAsleep) {
  start(2);
  wake(fill(1, 2 * kNode), kNode / 16);
  run(20);
  wake(fill(0, kNode * 3 / 2));
  run(60);
  EXPECT_GT(nodes[1].cache.resident.size(), kNode * 7 / 8);
}

TEST_P(GivingWay, AJobThatPausesKeepsItsLentPagesFromOneThatCanNeverFit) {
  start(6);
  Job& pauser = wake(fill(0, kNode * 5 / 2));
  wake(fill(1, 9 * kNode));
  run(10);
  const OwnerCounters& counters = nodes[0].cache.owner.counters();
  const uint64_t dropped = counters.dropped;
  for (int round = 0; round < 4; ++round) {
    run(6);
    pause(pauser);
    run(10);
    wake(pauser);
  }
  EXPECT_LT(counters.dropped - dropped, kNode / 2);
}

TEST_P(GivingWay, TwoUsersEachGetOneOfTwoTurnsAndKeepIt) {
  constexpr PageIndex kHeap = kNode * 15 / 8;
  start(6);
  const double alone = speed_alone(kHeap);
  for (NodeIndex node = 0; node < 4; ++node) wake(fill(node, kHeap, node / 2));
  run(20);
  for (int epoch = 0; epoch < 40; ++epoch) {
    std::vector<uint64_t> uses;
    uses.reserve(jobs.size());
    for (const Job& job : jobs) uses.push_back(job.uses());
    run(1);
    for (size_t job = 0; job < 4; ++job) uses[job] = jobs[job].uses() - uses[job];
    ASSERT_GE(std::min(uses[0] + uses[1], uses[2] + uses[3]), 0.5 * alone)
        << epoch << testing::PrintToString(uses);
  }
}

}  // namespace
}  // namespace pagelend::sim
