#include <gtest/gtest.h>

#include "sim/epochs/strike.h"

namespace pagelend::sim {
namespace {

constexpr Duration kEpoch = EpochCluster::kEpoch;

class Membership : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Membership, testing::Range<uint64_t>(1, 11));

TEST_P(Membership, AFreshClusterLendsWithinAnEpoch) {
  EpochCluster cluster(200, GetParam());
  EXPECT_LE(cluster.epochs_until_united(), 1);
  for (const NodeIndex node : cluster.running()) {
    EXPECT_TRUE(cluster[node].epochs.placement().draw(kRunPages, 20)) << node;
  }
}

TEST_P(Membership, NodesThatEachKnowOnlyTheLastUnite) {
  EpochCluster cluster(1, GetParam());
  for (NodeIndex node = 1; node < 60; ++node) {
    cluster.start(node, {.seeds = {address_of(node - 1)}});
  }
  EXPECT_LE(cluster.epochs_until_united(), 10);
}

TEST_P(Membership, ANodeJoinsThroughAnyMemberAndLendsWithinTwoEpochs) {
  EpochCluster cluster(50, GetParam());
  cluster.world.run_for(3 * kEpoch + GetParam() * kEpoch / 10);
  cluster.start(50, {.seeds = {address_of(37)}});
  EXPECT_LE(cluster.epochs_until_united(), 2);
  EXPECT_EQ(cluster[0].epochs.totals().lenders, 51);
}

TEST_P(Membership, ADeadNodeLeavesWithinThreeEpochs) {
  EpochCluster cluster(50, GetParam());
  cluster.world.run_for(3 * kEpoch + GetParam() * kEpoch / 10);
  std::vector<Peer> gone;
  cluster[1].epochs.on_members_changed(
      [&](auto /*joined*/, auto left) { gone.insert(gone.end(), left.begin(), left.end()); });
  const Peer dead = cluster[7].host.peer();
  cluster.kill(7);
  EXPECT_LE(cluster.epochs_until_united(), 3);
  EXPECT_EQ(gone, std::vector{dead});
}

TEST_P(Membership, ARestartedNodeThatKnowsNobodyIsFound) {
  EpochCluster cluster(50, GetParam());
  cluster.world.run_for(30 * kEpoch);
  const Peer before = cluster[0].host.peer();
  cluster.start(0);
  EXPECT_LE(cluster.epochs_until_united(), 2);
  EXPECT_FALSE(cluster[9].epochs.is_member(before));

  cluster.kill(0);
  cluster.world.run_for(30 * kEpoch);
  cluster.start(0);
  EXPECT_LE(cluster.epochs_until_united(), 2);
}

TEST_P(Membership, TheFewNodesThatAreOnFindEachOtherAmongManyThatAreOff) {
  EpochOptions options;
  for (const NodeIndex node : node_range(0, 2000)) options.seeds.push_back(address_of(node));
  EpochCluster cluster(0, GetParam());
  for (const NodeIndex node : {300U, 900U, 1500U}) cluster.start(node, options);
  EXPECT_LE(cluster.epochs_until_united(), 5);
  cluster.start(600, options);
  EXPECT_LE(cluster.epochs_until_united(), 5);
}

TEST_P(Membership, ANodeWhoseNetworkComesUpLateFindsTheFewThatAreOn) {
  EpochOptions options;
  for (const NodeIndex node : node_range(0, 2000)) options.seeds.push_back(address_of(node));
  EpochCluster cluster(0, GetParam());
  for (const NodeIndex node : {300U, 900U, 1500U}) cluster.start(node, options);
  ASSERT_LE(cluster.epochs_until_united(), 5);
  cluster.world.network.isolate(node_range(600, 601));
  cluster.start(600, options);
  cluster.world.run_for((4 + GetParam()) * kEpoch);
  cluster.world.network.heal();
  EXPECT_LE(cluster.epochs_until_united(), 10);
}

TEST_P(Membership, ANodeComesBackFromALongPause) {
  EpochCluster cluster(50, GetParam());
  cluster.world.run_for(3 * kEpoch);
  cluster[5].host.pause();
  EXPECT_LE(cluster.epochs_until_united(), 3);
  cluster.world.run_for(10 * kEpoch);
  cluster[5].host.resume();
  EXPECT_LE(cluster.epochs_until_united(), 2);
}

TEST_P(Membership, BothSidesOfAPartitionCarryOnAndThenMerge) {
  for (const NodeIndex small : {1U, 10U, 50U}) {
    EpochCluster cluster(100, GetParam());
    cluster.world.run_for(3 * kEpoch);
    cluster.world.network.isolate(node_range(0, small));
    const auto apart = [&] {
      return cluster.united(node_range(0, small)) && cluster.united(node_range(small, 100));
    };
    EXPECT_LE(cluster.epochs_until(apart), 10) << small;
    cluster.world.run_for(GetParam() * kEpoch * 11 / 10);
    cluster.world.network.heal();
    EXPECT_LE(cluster.epochs_until_united(), 3) << small;
  }
}

/// The busiest node's messages in one of the next three epochs, at whose end the cluster is united.
uint64_t most_messages_to_unite(EpochCluster& cluster) {
  MessageMeter meter(cluster);
  uint64_t most = 0;
  for (int epoch = 0; epoch < 3; ++epoch) {
    cluster.world.run_for(kEpoch);
    most = std::max(most, meter.most());
  }
  EXPECT_LE(cluster.epochs_until_united(), 0.1);
  return most;
}

TEST_P(Membership, AColdStartCostsTheSeedLittleMoreThanOneGreetingFromEach) {
  EpochCluster cluster(400, GetParam());
  EXPECT_LE(most_messages_to_unite(cluster), 399 + 64);
}

TEST_P(Membership, NodesThatKnowAllHostsStartWithin64MessagesANode) {
  EpochCluster cluster(800, GetParam());
  for (const auto& [count, spread] : {std::pair{800U, 0 * kEpoch}, {200, 0s}, {200, 2 * kEpoch}}) {
    const std::vector<NodeIndex> nodes = node_range(800 - count, 800);
    for (const NodeIndex node : nodes) cluster.kill(node);
    cluster.world.run_for(8 * kEpoch);
    const Start start = start_together(cluster, nodes, spread);
    EXPECT_LE(start.most_messages, 64) << count;
    EXPECT_LE(start.united, 2) << count;
  }
}

TEST_P(Membership, NodesThatListTheHostsInDifferentOrdersUnite) {
  EpochCluster cluster(0, GetParam());
  for (const NodeIndex node : node_range(0, 40)) {
    EpochOptions options;
    for (const NodeIndex next : node_range(node, node + 40))
      options.seeds.push_back(address_of(next % 40));
    cluster.start(node, options);
  }
  EXPECT_LE(cluster.epochs_until_united(), 10);
}

TEST_P(Membership, TwoSmallGroupsFindEachOtherAmongManyThatAreOff) {
  EpochOptions options;
  for (const NodeIndex node : node_range(0, 800)) options.seeds.push_back(address_of(node));
  EpochCluster cluster(0, GetParam());
  cluster.world.network.isolate({100, 300, 500});
  for (NodeIndex node = 100; node <= 600; node += 100) cluster.start(node, options);
  cluster.world.run_for((10 + 5 * GetParam()) * kEpoch);
  cluster.world.network.heal();
  EXPECT_LE(cluster.epochs_until_united(), 15);
}

TEST_P(Membership, TwoRacksFindEachOtherAmongManyThatAreOff) {
  EpochOptions options;
  for (const NodeIndex node : node_range(0, 2000)) options.seeds.push_back(address_of(node));
  EpochCluster cluster(0, GetParam());
  cluster.world.network.isolate(node_range(500, 518));
  for (const NodeIndex first : {500U, 1500U}) {
    for (const NodeIndex node : node_range(first, first + 18)) cluster.start(node, options);
  }
  cluster.world.run_for(20 * kEpoch);
  ASSERT_EQ(cluster[500].epochs.members().size(), 18);
  cluster.world.network.heal();
  EXPECT_LE(cluster.epochs_until_united(), 10);
}

TEST_P(Membership, TheHalvesOfAPartitionSettleWithin64MessagesANode) {
  EpochCluster cluster(800, GetParam());
  cluster.world.run_for(3 * kEpoch + GetParam() * kEpoch / 10);
  cluster.world.network.isolate(node_range(0, 400));
  MessageMeter meter(cluster);
  for (int epoch = 0; epoch < 10; ++epoch) {
    cluster.world.run_for(kEpoch);
    EXPECT_LE(meter.most(), 64);
  }
  EXPECT_EQ(cluster[0].epochs.members().size(), 400);
  EXPECT_EQ(cluster[799].epochs.members().size(), 400);
}

TEST_P(Membership, ARackJoinsWithin64MessagesANode) {
  EpochCluster cluster(760, GetParam());
  cluster.world.run_for(3 * kEpoch + GetParam() * kEpoch / 10);
  for (const NodeIndex node : node_range(760, 800)) {
    cluster.start(node, {.seeds = {address_of(node - 40)}});
  }
  EXPECT_LE(most_messages_to_unite(cluster), 64);
}

TEST_P(Membership, APartitionHealsWithin64MessagesANodeAndCopiesNoList) {
  for (const NodeIndex small : {1U, 40U, 400U}) {
    EpochCluster cluster(800, GetParam());
    cluster.world.run_for(3 * kEpoch);
    cluster.world.network.isolate(node_range(0, small));
    cluster.world.run_for(14 * kEpoch + GetParam() * kEpoch / 10);
    size_t parts = 0;
    cluster.world.network.filter = [&](const Packet& packet) {
      parts += packet.type() == RosterPart::kType ? 1 : 0;
      return true;
    };
    cluster.world.network.heal();
    EXPECT_LE(most_messages_to_unite(cluster), 64) << small;
    EXPECT_EQ(parts, 0) << small;
  }
}

TEST_P(Membership, ANodeThatCannotHearDoesNotDisturbTheOthers) {
  EpochCluster cluster(30, GetParam());
  cluster.world.run_for(3 * kEpoch);
  for (const NodeIndex node : node_range(1, 30)) cluster.world.network.cut(node, 0);
  cluster.world.run_for(8 * kEpoch);
  const EpochCounters before = cluster[1].epochs.counters();
  cluster.world.run_for(10 * kEpoch);
  EXPECT_NEAR(static_cast<double>(cluster[1].epochs.counters().plans - before.plans), 10, 1);
  EXPECT_LE(cluster.epochs_until([&] { return cluster.united(node_range(1, 30)); }), 1);
}

TEST_P(Membership, APollThatIsTooLongToPassOnIsIgnored) {
  EpochCluster cluster(30, GetParam());
  cluster.world.run_for(3 * kEpoch);
  Poll poll{.round = {.number = 1000},
            .roster = {Roster::digest_of(cluster[1].epochs.members(), {})},
            .arc = {0, 29, std::vector<uint32_t>(4079, 0)},
            .due_us = 100'000};
  cluster[2].host.context().router.send(cluster[1].host.peer(), poll);
  cluster.world.run_for(3 * kEpoch);
  EXPECT_LE(cluster.epochs_until_united(), 1);
  EXPECT_LT(cluster[1].epochs.number(), 1000);
}

TEST_P(Membership, NobodyLeavesOnALossyNetwork) {
  EpochCluster cluster(200, GetParam());
  cluster.world.network.conditions = {.one_way = 750us, .jitter = 1ms, .loss = 0.01};
  cluster.epochs_until_united();
  size_t departures = 0;
  cluster[1].epochs.on_members_changed([&](auto, auto left) { departures += left.size(); });
  const uint64_t plans = cluster[1].epochs.counters().plans;
  cluster.world.run_for(100 * kEpoch);
  EXPECT_EQ(departures, 0);
  EXPECT_GE(cluster[1].epochs.counters().plans - plans, 90);
}

}  // namespace
}  // namespace pagelend::sim
