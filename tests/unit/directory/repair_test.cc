#include <ranges>

#include "unit/directory/reading_cluster.h"

namespace pagelend::test {
namespace {

class Repair : public ReadingCluster {
 protected:
  void warm_up(size_t readers, size_t idle) {
    start(readers, idle);
    read_on(readers);
    world.run_for(2s);
  }
  size_t dead_boots_named() const {
    std::set<Peer> named;
    for (const auto& node : nodes) {
      if (node) named.merge(node->cache.directory.report()[kSet].named);
    }
    for (const auto& node : nodes) {
      if (node) named.erase(node->host.peer());
    }
    return named.size();
  }
  /// The most that a provider serves in the next while, over the mean of the providers.
  double unevenness(Duration time) {
    std::vector<uint64_t> before;
    before.reserve(nodes.size());
    for (const auto& node : nodes) before.push_back(node->cache.directory.counters().served);
    world.run_for(time);
    std::vector<double> served;
    for (size_t i = 0; i < nodes.size(); ++i) {
      const uint64_t now = nodes[i]->cache.directory.counters().served;
      if (nodes[i]->cache.memory.hosted() > 0) served.push_back(1.0 * (now - before[i]));
    }
    return std::ranges::max(served) * served.size() / std::reduce(served.begin(), served.end());
  }
};

TEST_F(Repair, ADrainedProviderPassesItsRunsOnWhileTheyAreRead) {
  warm_up(4, 6);
  world.run_for(2s);
  const uint64_t read = pages_read();
  const size_t guests = nodes[9]->cache.memory.hosted();
  ASSERT_GT(guests, kSetPages / 12);
  nodes[9]->host.turn([&] { nodes[9]->cache.epochs.drain(true); });
  world.run_for(3s);
  EXPECT_EQ(nodes[9]->cache.lender.counters().returned, guests);
  EXPECT_EQ(pages_read(), read);
}

TEST_F(Repair, ShardsAloneKeepTheirLocatorsUpWithRunsThatMove) {
  warm_up(1, 4);
  world.run_for(2s);
  nodes[0]->next.cancel();
  nodes[0]->set->locators();
  world.run_for(5ms);
  const auto table = nodes[0]->set->locators();
  // Plays a shard that asks for a page of each run, and gives how many it did not get.
  const auto sweep = [&] {
    size_t failed = 0;
    for (PageIndex index = 0; index < kSetPages; index += kRunPages, world.run_for(1ms)) {
      const std::optional<Locator> locator = table->find(index);
      failed += locator ? 0 : 1;
      if (!locator) continue;
      const auto lender = std::ranges::find(nodes, locator->lender,
                                            [](const auto& node) { return node->host.peer(); });
      const bool has = (*lender)->cache.lender.pages().contains({kSet, index});
      failed += has ? 0 : 1;
      const ShardFetch fetch{has ? ShardFetch::End::found : ShardFetch::End::missing, index, 0,
                             locator->lender, 200us};
      nodes[0]->host.turn([&] { nodes[0]->set->fetched_by_shards({&fetch, 1}); });
    }
    return failed;
  };
  world.run_for(5ms);
  EXPECT_EQ(sweep(), 0);
  ASSERT_GT(nodes[4]->cache.memory.hosted(), 0);
  nodes[4]->host.turn([&] { nodes[4]->cache.epochs.drain(true); });
  world.run_for(3s);
  ASSERT_EQ(nodes[4]->cache.memory.hosted(), 0);
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(PageIndex{0}, kSetPages), [&](PageIndex index) {
    return table->find(index).value().lender == nodes[4]->host.peer();
  }));
  sweep();
  EXPECT_EQ(sweep(), 0);
}

TEST_F(Repair, ChurnWastesFewFetchesAndLeavesNoDeadBootInAnEntry) {
  warm_up(15, 15);
  for (int death = 0; death < 12; ++death) {
    const auto node = static_cast<sim::NodeIndex>(world.random() % nodes.size());
    nodes[node].reset();
    world.run_for(700ms);
    restart(node);
    if (node < 15) nodes[node]->read();
  }
  world.run_for(3 * kEpoch - 700ms);
  EXPECT_EQ(dead_boots_named(), 0);
  EXPECT_LT(counted(&DirectoryCounters::wasted_fetches),
            counted(&DirectoryCounters::fetches) / 100);
  EXPECT_LE(tally.longest_before_disk, 50ms);
  EXPECT_EQ(disk_part(1s), 0);
}

TEST_F(Repair, EntriesOfTheDeadLapseThoughNobodyReads) {
  warm_up(2, 6);
  nodes[0]->stop();
  nodes[1]->stop();
  nodes[4].reset();
  EXPECT_EQ(dead_boots_named(), 1);
  world.run_for(3 * kEpoch);
  EXPECT_EQ(dead_boots_named(), 0);
}

TEST_F(Repair, ANewReaderFindsEveryPageWhicheverHomeHasJustDied) {
  warm_up(6, 4);
  for (sim::NodeIndex dead = 1; dead < 6; ++dead) {
    nodes[0]->stop();
    nodes[dead].reset();
    nodes[0]->read();
    world.run_for(100ms);
    EXPECT_EQ(disk_part(4 * kEpoch), 0);
  }
  EXPECT_LT(pages_read(), 1.1 * kSetPages);
}

TEST_F(Repair, ALenderThatNeedsItsMemoryDropsNoMoreThanItMustAndTheRunsAreLoadedElsewhere) {
  warm_up(4, 4);
  Memory& memory = nodes[5]->cache.memory;
  const size_t hosted = memory.hosted();
  ASSERT_GT(hosted, 1000);
  memory.force_charge(memory.free() + 500);
  EXPECT_NEAR(memory.hosted(), hosted - 500, kRunPages);
  memory.force_charge(memory.room());
  world.run_for(2 * kEpoch);
  EXPECT_EQ(disk_part(1s), 0);
  EXPECT_EQ(memory.hosted(), 0);
}

TEST_F(Repair, ASetThatNobodyUsesStaysWhileMemoryIsFreeAndMakesWayWhenItIsNot) {
  warm_up(1, 2);
  nodes[0]->stop();
  world.run_for(20 * kEpoch);
  EXPECT_EQ(held(), kSetPages);
  for (const size_t lender : {1, 2}) {
    Memory& memory = nodes[lender]->cache.memory;
    memory.cap_hosted(memory.hosted());
  }
  world.run_for(20 * kEpoch);
  EXPECT_LT(held(), kSetPages * 7 / 8);
  EXPECT_GT(held(), kSetPages / 4);
}

TEST_F(Repair, RunsFindLendersInAShortageWhereRoomHasToBeAskedFor) {
  start(1, 4);
  for (int epoch = 0; epoch < 8; ++epoch) {
    if (epoch == 4) read_on(1);
    for (size_t lender = 1; lender <= 4; ++lender) {
      Memory& memory = nodes[lender]->cache.memory;
      nodes[lender]->host.turn([&] {  // A job comes and goes.
        memory.force_charge(1000);
        memory.release(1000);
        memory.tell_watchers();
      });
    }
    world.run_for(kEpoch);
  }
  ASSERT_TRUE(nodes[0]->cache.epochs.totals().shortage);
  EXPECT_EQ(reported(&SharedSetReport::hosted), kSetPages);
}

TEST_F(Repair, APageThatTheProvidersKernelTookIsReplaced) {
  warm_up(4, 1 + 2);
  HostedPages& pages = nodes[5]->cache.lender.pages();
  const PageIndex index = pages.runs(kSet, 1).front().run * kRunPages;
  pages.put({kSet, index}, std::vector<std::byte>(kBytes + kTagBytes), 0);
  nodes[0]->fetch(index, Urgency::fault, [] {});
  world.run_for(2 * kEpoch);
  read_on(4, [&](Random&) { return index; });
  EXPECT_EQ(disk_part(1s), 0);
}

TEST_F(Repair, BothSidesOfAPartitionWorkAndSurplusCopiesGoAfterItHeals) {
  warm_up(8, 8);
  world.network.isolate({0, 1, 2, 3, 8, 9, 10, 11});
  world.run_for(8 * kEpoch);
  EXPECT_EQ(disk_part(1s), 0);
  EXPECT_GE(held(), 2 * kSetPages);
  world.network.heal();
  world.run_for(6 * kEpoch);
  EXPECT_EQ(reported(&SharedSetReport::surplus_copies), 0);
  EXPECT_LT(held(), 1.2 * kSetPages);
  EXPECT_EQ(disk_part(1s), 0);
}

TEST_F(Repair, LostLateRepeatedAndDamagedPacketsCostLittle) {
  start(10, 6);
  world.network.conditions = {
      .jitter = 200us, .loss = 0.03, .repeat = 0.03, .damage = 0.01, .late = 0.01};
  read_on(10);
  world.run_for(4s);
  EXPECT_LT(disk_part(2s), 0.05);
  EXPECT_LT(held(), 1.5 * kSetPages);
}

struct Skew : Repair, testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Lenders, Skew, testing::Values(40, 120));

TEST_P(Skew, PopularRunsGetCopiesUntilNoProviderServesThreeTimesTheMeanAndLoseThemAgain) {
  const auto zipf = [](Random& random) {
    return static_cast<PageIndex>(std::pow(kSetPages, std::uniform_real_distribution()(random)));
  };
  const auto one_page = [](Random& random) { return random() % 2 == 0 ? 7777 : uniform(random); };
  warm_up(30, GetParam());
  for (const Keys& keys : {Keys(zipf), Keys(one_page)}) {
    read_on(30, keys);
    EXPECT_GT(unevenness(kEpoch / 2), 6);
    world.run_for(5 * kEpoch);
    EXPECT_LT(unevenness(4 * kEpoch), 3);
    EXPECT_LT(held(), 1.5 * kSetPages);
  }
  for (const auto& node : nodes) node->stop();
  world.run_for(4 * kEpoch);
  EXPECT_EQ(held(), kSetPages);
}

}  // namespace
}  // namespace pagelend::test
