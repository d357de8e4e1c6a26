#include <gtest/gtest.h>

#include <map>

#include "sim/epochs/epoch_cluster.h"

namespace pagelend::sim {
namespace {

constexpr Duration kEpoch = EpochCluster::kEpoch;
constexpr Age kYoung = 10;

/// 200 nodes, of which only the first `lenders` have memory to offer.
class Budgets : public testing::Test {
 protected:
  void lend(std::initializer_list<size_t> pages) {
    for (const NodeIndex node : cluster_.running()) {
      cluster_[node].memory.cap_hosted(node < pages.size() ? std::data(pages)[node] : 0);
    }
    cluster_.world.run_for(3 * kEpoch);
  }

  Placement& placement(NodeIndex node) { return cluster_[node].epochs.placement(); }

  /// Spends all of a node's credit, with no reply from any lender.
  size_t spend_all(NodeIndex node) {
    size_t pages = 0;
    for (; const auto lender = placement(node).draw(1, kYoung); ++pages) {
      EXPECT_TRUE(placement(node).spend(*lender, kYoung));
      ++sent_[node_of(lender->address)];
    }
    return pages;
  }

  EpochCluster cluster_{200};
  std::map<NodeIndex, size_t> sent_;
};

TEST_F(Budgets, AllEvictorsTogetherSendEachLenderAboutItsWeight) {
  lend({8000, 4000, 1000});
  for (const NodeIndex node : node_range(3, 200)) spend_all(node);
  EXPECT_EQ(sent_.size(), 3);
  for (const auto& [lender, pages] : sent_) {
    EXPECT_LE(pages, cluster_[lender].epochs.weight());
    EXPECT_GE(pages, cluster_[lender].epochs.weight() * 8 / 10);
  }
}

TEST_F(Budgets, AJobOnAQuietClusterDoesNotWaitForTheNextEpoch) {
  lend({8000, 8000});
  size_t round_trips = 0;
  for (size_t placed = 0; placed < 8000 && round_trips < 1000; ++round_trips) {
    placed += spend_all(9);
    for (const auto& [lender, pages] : sent_) {
      placement(9).heard(cluster_[lender].host.peer(), 8000 - pages, 0);
    }
  }
  EXPECT_LT(round_trips, 200);
}

TEST_F(Budgets, DemandEarnsALargerShareOfTheNextEpoch) {
  lend({8000, 8000});
  const size_t before = spend_all(9);
  for (int page = 0; page < 4000; ++page) placement(9).draw(1, kYoung);
  cluster_.world.run_for(kEpoch);
  EXPECT_LT(before, 100);
  EXPECT_GT(spend_all(9), 3900);
}

TEST_F(Budgets, ANodeWithoutCreditAsksAndMaySpendItsGrantAtOnceOnly) {
  lend({8000});
  const Peer lender = cluster_[0].host.peer();
  spend_all(9);
  EXPECT_EQ(placement(9).draw_to_ask(kYoung), lender);
  placement(9).granted(lender, 30);
  EXPECT_EQ(spend_all(9), 30);
  placement(9).granted(lender, 30);
  cluster_.world.run_for(5ms);
  cluster_[9].host.turn([&] { EXPECT_EQ(spend_all(9), 0); });
  placement(9).granted(lender, 0);
  EXPECT_FALSE(placement(9).draw_to_ask(kYoung));
}

TEST_F(Budgets, AnOwnerKeepsToAFewLendersWhileTheyHaveRoom) {
  cluster_.world.run_for(3 * kEpoch);
  std::set<Peer> used;
  const auto push_for = [&](int epochs) {
    for (int page = 0; page < 200 * epochs; ++page) {
      const Peer lender = placement(9).draw(1, kYoung).value();
      placement(9).spend(lender, kYoung);
      placement(9).heard(lender, 8000, 0);
      used.insert(lender);
      if (page % 200 == 199) cluster_.world.run_for(kEpoch);
    }
  };
  push_for(10);
  EXPECT_EQ(used.size(), 24);

  for (const Peer& lender : used) placement(9).heard(lender, 0, 0);
  cluster_.world.run_for(kEpoch);
  push_for(10);
  EXPECT_GT(used.size(), 40);
}

TEST_F(Budgets, WhenDemandExceedsTheWeightsNobodySendsWithoutAsking) {
  lend({8000});
  for (const NodeIndex node : node_range(1, 200)) {
    for (int page = 0; page < 1000; ++page) spend_all(node);
  }
  cluster_.world.run_for(kEpoch);
  ASSERT_GT(cluster_[9].epochs.totals().demand, cluster_[9].epochs.totals().weight);
  EXPECT_EQ(spend_all(9), 0);
  EXPECT_EQ(placement(9).draw_to_ask(kYoung), cluster_[0].host.peer());
}

TEST_F(Budgets, NorOnceManyOfThePlansLendersHaveClosed) {
  lend({8000, 8000, 8000, 8000, 8000});
  placement(9).heard(cluster_[0].host.peer(), 0, 0);
  EXPECT_TRUE(placement(9).draw(1, kYoung));
  placement(9).heard(cluster_[1].host.peer(), 0, 0);
  EXPECT_EQ(spend_all(9), 0);
  EXPECT_TRUE(placement(9).draw_to_ask(kYoung));
}

TEST_F(Budgets, NodesTakeUpAHigherCutoffAtDifferentTimes) {
  constexpr Age kOld = 30;
  const Roster roster(cluster_[0].host.peer());
  std::deque<Budget> budgets;
  for (const NodeIndex node : node_range(1, 200)) {
    Budget& budget =
        budgets.emplace_back(cluster_[node].host.context(), kEpoch, 8192, roster, true);
    cluster_[node].host.turn([&] {
      budget.adopt({.cutoff = kOld - 2, .totals = {.pool = 8000}});
      budget.freed(cluster_[0].host.peer(), 4);
      budget.adopt({.cutoff = kOld + 2, .totals = {.pool = 8000}});
    });
  }
  const auto placing = [&] {
    size_t nodes = 0;
    for (const NodeIndex node : node_range(1, 200)) {
      cluster_[node].host.turn([&] { nodes += budgets[node - 1].would_place(kOld) ? 1 : 0; });
    }
    return nodes;
  };
  EXPECT_LT(placing(), 5);
  cluster_.world.run_for(kEpoch / 16);
  EXPECT_NEAR(placing(), 100, 30);
  cluster_.world.run_for(kEpoch / 16);
  EXPECT_EQ(placing(), 199);
}

/// No node has memory to offer, until the jobs of the first few end.
class Vacated : public Budgets {
 protected:
  /// Gives the most control messages that a node then sent and received.
  uint64_t end_jobs(NodeIndex jobs) {
    const auto messages = [this](NodeIndex node) {
      Network& network = cluster_.world.network;
      return network.sent(node).control_messages + network.received(node).control_messages;
    };
    for (const NodeIndex node : cluster_.running()) cluster_[node].memory.force_charge(kJob);
    cluster_.world.run_for(4 * kEpoch);
    const uint64_t epoch = cluster_[0].epochs.number();
    cluster_.epochs_until([&] { return cluster_[0].epochs.number() > epoch; });
    cluster_.world.run_for(20ms);
    std::map<NodeIndex, uint64_t> before;
    for (const NodeIndex node : cluster_.running()) before[node] = messages(node);
    for (const NodeIndex node : node_range(0, jobs)) {
      Memory& memory = cluster_[node].memory;
      cluster_[node].host.turn([&] {
        memory.release(kJob);
        memory.tell_watchers();
      });
    }
    cluster_.world.run_for(20ms);
    uint64_t most = 0;
    for (const auto& [node, count] : before) most = std::max(most, messages(node) - count);
    return most;
  }

  static constexpr size_t kJob = 8000;
};

TEST_F(Vacated, DozensOfNodesKnowOfTheMemoryBeforeTheNextPlan) {
  EXPECT_LE(end_jobs(1), 11);
  const auto knows = [this](NodeIndex node) {
    return placement(node).draw_to_ask(kYoung) == cluster_[0].host.peer();
  };
  EXPECT_GE(std::ranges::count_if(cluster_.running(), knows), 71);
}

TEST_F(Vacated, TheNewsStaysSmallWhenAllJobsEndAtOnce) { EXPECT_LE(end_jobs(200), 64); }

TEST_F(Budgets, AFreedCopyEarnsOnePlace) {
  lend({8000});
  spend_all(9);
  placement(9).freed(cluster_[0].host.peer(), 3);
  EXPECT_EQ(spend_all(9), 3);
}

TEST_F(Budgets, AFreedCopyEarnsAPlaceAtAFullLenderButNotAtAClosedOne) {
  lend({8000});
  const Peer lender = cluster_[0].host.peer();
  placement(9).heard(lender, 0, 0);
  placement(9).freed(lender, 3);
  EXPECT_EQ(spend_all(9), 0);
  placement(9).heard(lender, 1, 0);
  placement(9).freed(lender, 3);
  EXPECT_EQ(spend_all(9), 3);
}

TEST_F(Budgets, ASilentLenderIsNotDrawnUntilItIsHeard) {
  lend({8000});
  const Peer lender = cluster_[0].host.peer();
  placement(9).silent(lender);
  cluster_.world.run_for(2 * kEpoch);
  EXPECT_FALSE(placement(9).would_place(kYoung));
  placement(9).heard(lender, 8000, 0);
  EXPECT_EQ(placement(9).draw(1, kYoung), lender);
}

TEST_F(Budgets, MemoryIsScarceAsSoonAsRepliesSaySo) {
  lend({8000});
  EXPECT_FALSE(placement(9).scarce());
  placement(9).heard(cluster_[0].host.peer(), 500, 0);
  EXPECT_TRUE(placement(9).scarce());
}

TEST_F(Budgets, WithNoIdleMemoryEvictionsGoToDisk) {
  lend({});
  EXPECT_FALSE(placement(9).would_place(0));
  EXPECT_FALSE(placement(9).would_place(kAgeBuckets - 1));
  EXPECT_FALSE(placement(9).draw(1, kYoung));
}

TEST_F(Budgets, ANodeThatDoesNotLendIsOnlyAMember) {
  cluster_.start(200, {.seeds = {address_of(0)}, .lend = false});
  EXPECT_LE(cluster_.epochs_until_united(), 2);
  EXPECT_EQ(cluster_[200].epochs.weight(), 0);
  EXPECT_FALSE(placement(200).would_place(0));
  placement(200).heard(cluster_[0].host.peer(), 8000, 0);
  EXPECT_FALSE(placement(200).draw(1, kYoung));
}

TEST(NodeThatDoesNotLend, GetsNoCreditFromALendersAnswer) {
  World world(1, 32);
  Host host(world, 0);
  const Host lender(world, 1);
  const Roster roster(host.peer());
  for (const bool lend : {true, false}) {
    Budget budget(host.context(), kEpoch, 8192, roster, lend);
    budget.heard(lender.peer(), 1000, 0);
    budget.freed(lender.peer(), 10);
    EXPECT_EQ(budget.would_place(kYoung), lend);
    EXPECT_EQ(budget.spend(lender.peer(), kYoung), lend);
  }
}

TEST(ManyVacancies, StayWithinTheAllowanceOfMessages) {
  World world(1, 32);
  Host host(world, 0);
  const Roster roster(host.peer());
  ControlLink link(host.context(), kEpoch);
  Vacancies vacancies(host.context(), link, {kEpoch}, roster, [](const Peer&, size_t) {});
  for (int job = 0; job < 100; ++job) vacancies.announce(1000);
  EXPECT_GT(link.messages(), 0);
  EXPECT_LE(link.messages(), ControlLink::kAllowance);
}

}  // namespace
}  // namespace pagelend::sim
