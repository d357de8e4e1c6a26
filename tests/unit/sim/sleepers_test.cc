#include "sim/experiments/sleepers.h"

#include <gtest/gtest.h>

#include "sim/cluster/heap.h"
#include "sim/cluster/job.h"
#include "sim/experiments/comparison.h"

namespace pagelend::sim {
namespace {

constexpr size_t kNodePages = 2048;
constexpr Duration kEpoch = 500ms;

class Habits : public testing::TestWithParam<SleeperOptions::Habit> {};

TEST_P(Habits, WithinTenEpochsBusyJobsAreAsQuickAsUnderExactLru) {
  const SleeperOptions options{.nodes = 8,
                               .node_pages = kNodePages,
                               .habit = GetParam(),
                               .measured = 10 * kEpoch,
                               .threads = 1};
  const nlohmann::json exact = run_beside_sleepers("exact-lru", options);
  const nlohmann::json ours = run_beside_sleepers("pagelend", options);
  for (const char* jobs : {"slowest", "bystanders"}) {
    EXPECT_NEAR(exact[jobs].back(), 1, 0.1) << exact;
    EXPECT_GE(ours[jobs].back(), 0.8) << ours;
  }
}

TEST(Sleepers, BusyJobsDoNotSlumpAfterwards) {
  for (const auto habit : {SleeperOptions::Habit::asleep, SleeperOptions::Habit::partial}) {
    const SleeperOptions options{.nodes = 16,
                                 .node_pages = 2 * kNodePages,
                                 .habit = habit,
                                 .measured = 30 * kEpoch,
                                 .seed = 3,
                                 .threads = 1};
    const std::vector<double> slowest = run_beside_sleepers("pagelend", options)["slowest"];
    EXPECT_GE(std::ranges::min(std::span(slowest).subspan(9)), 0.8);
  }
}

INSTANTIATE_TEST_SUITE_P(Sleepers, Habits,
                         testing::Values(SleeperOptions::Habit::asleep, SleeperOptions::Habit::slow,
                                         SleeperOptions::Habit::partial));

/// Two nodes with a job each, and a lender that has room for one job. Every read is checked.
class TwoJobs : public testing::Test {
 protected:
  static constexpr PageIndex kHeap = 2 * kNodePages - kNodePages / 4;
  static Behaviour asleep() { return {.pattern = {.pages = kHeap}, .uses = 0}; }
  static Behaviour busy() { return {.pattern = {.pages = kHeap}}; }

  TwoJobs() {
    const NodeOptions options{.pages = kNodePages, .epochs = {.seeds = seeds_for(3)}};
    for (NodeIndex node = 0; node < 3; ++node) nodes.emplace_back(world, verdict, node, options);
    world.run_for(4 * kEpoch);
  }
  void TearDown() override { EXPECT_EQ(verdict.failure(), ""); }

  Job& fill(NodeIndex index) {
    Node& node = nodes[index];
    Job& job = jobs.emplace_back(
        node, std::make_unique<Heap>(node, kHeap, node.cache.owner),
        Behaviour{.pattern = {.pages = kHeap}, .uses = kHeap, .fills_first = true});
    EXPECT_TRUE(world.run_until([&] { return job.finished(); }, 10s));
    return job;
  }
  /// In the last of ten epochs.
  double speed(const Job& job) {
    world.run_for(9 * kEpoch);
    const uint64_t before = job.uses();
    world.run_for(kEpoch);
    return static_cast<double>(job.uses() - before);
  }

  World world{1, kPageBytesInExperiment};
  Verdict verdict{world};
  std::deque<Node> nodes;
  std::deque<Job> jobs;
};

TEST_F(TwoJobs, MemoryFollowsWhicheverIsAwakeAndIsRefilledInBulk) {
  Job* sleeper = &fill(0);
  sleeper->change(busy());
  const double alone = speed(*sleeper);
  Job* waker = &fill(1);
  for (int round = 0; round < 4; ++round, std::swap(sleeper, waker)) {
    sleeper->change(asleep());
    world.run_for(4 * kEpoch);
    const uint64_t misses = waker->region().counters().disk;
    const OwnerCounters& owner = nodes[1 - round % 2].cache.owner.counters();
    const uint64_t refilled = owner.refilled;
    waker->change(busy());
    EXPECT_GE(speed(*waker), 0.8 * alone) << "round " << round;
    EXPECT_GT(owner.refilled - refilled, kNodePages / 4) << "round " << round;
    EXPECT_LT(waker->region().counters().disk - misses, kNodePages / 8) << "round " << round;
  }
}

TEST_F(TwoJobs, ASleepersPagesCountAsTheOldestUntilItWakesAndStayWhileNobodyNeedsThem) {
  Job& job = fill(0);
  const auto oldest = [&] {
    return nodes[1].cache.lender.ages().at_least(age_of(1h)) +
           nodes[2].cache.lender.ages().at_least(age_of(1h));
  };
  world.run_for(2 * kEpoch);
  EXPECT_EQ(oldest(), 0);
  world.run_for(20 * kEpoch);
  EXPECT_GE(oldest(), kHeap - kNodePages);
  job.change({.pattern = {.pages = kHeap}, .think = 4ms});
  world.run_for(3 * kEpoch);
  EXPECT_EQ(oldest(), 0);
  EXPECT_EQ(job.region().counters().disk, 0);
}

}  // namespace
}  // namespace pagelend::sim
