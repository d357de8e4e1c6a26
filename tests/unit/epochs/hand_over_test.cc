#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/epochs/strike.h"

namespace pagelend::sim {
namespace {

constexpr Duration kEpoch = EpochCluster::kEpoch;

/// Six nodes, of which a lower number has more memory free, and a log of their coordinators' work.
class HandOver : public testing::Test {
 protected:
  HandOver() {
    for (const NodeIndex node : cluster_.running())
      cluster_[node].memory.cap_hosted(8000 - 1000 * node);
    cluster_.world.run_for(3 * kEpoch);
    run_until_node_plans(1);
    start_ = cluster_.world.now();
    cluster_.world.network.filter = [this](const Packet& packet) {
      watch(packet);
      return true;
    };
  }

  void run_until_node_plans(NodeIndex node) {
    const uint64_t before = cluster_[node].epochs.counters().coordinated;
    ASSERT_TRUE(cluster_.world.run_until(
        [&] { return cluster_[node].epochs.counters().coordinated > before; }, 3 * kEpoch));
    cluster_.world.run_for(1ms);
  }

  /// What happens in the next epochs. Lines start with the time in epochs.
  std::string run(double epochs) {
    log_ = "\n";
    cluster_.world.run_for(std::chrono::duration_cast<Duration>(epochs * kEpoch));
    return log_;
  }

  EpochCluster cluster_{6};

 private:
  void watch(const Packet& packet) {
    if (const auto poll = packet.as<Poll>(); poll && polled_.insert(poll->round).second) {
      note(packet, poll->round.rank == 0 ? "polls as the heir"
                                         : fmt::format("polls with rank {}", poll->round.rank));
    } else if (const auto plan = packet.as<Plan>(); plan && planned_.insert(plan->round).second) {
      std::string silent;
      for (const Address& at : plan->roster.change.silent)
        silent += fmt::format(", {} is silent", node_of(at));
      note(packet, fmt::format("plans for {} nodes{}, heir {}", plan->totals.nodes, silent,
                               node_of(plan->heir)));
    } else if (packet.type() == Join::kType) {
      note(packet, "asks to join");
    }
  }

  void note(const Packet& packet, const std::string& what) {
    log_ += fmt::format("{:.1f} node {} {}\n", 1.0 * (cluster_.world.now() - start_) / kEpoch,
                        node_of(packet.from.address), what);
  }

  Duration start_{};
  std::set<Round> polled_;
  std::set<Round> planned_;
  std::string log_;
};

TEST_F(HandOver, DutyMovesToTheLargestOtherWeight) {
  EXPECT_EQ(run(2.5), R"(
1.0 node 0 polls as the heir
1.0 node 0 plans for 6 nodes, heir 1
2.0 node 1 polls as the heir
2.0 node 1 plans for 6 nodes, heir 0
)");
}

TEST_F(HandOver, ASuccessorStandsInForADeadHeir) {
  cluster_.kill(0);
  EXPECT_EQ(run(3.5), R"(
1.1 node 1 polls with rank 2
1.3 node 1 plans for 5 nodes, 0 is silent, heir 2
2.1 node 2 polls as the heir
2.3 node 2 plans for 5 nodes, 0 is silent, heir 1
3.1 node 1 polls as the heir
3.1 node 1 plans for 5 nodes, heir 2
)");
}

TEST_F(HandOver, TheLastPlanStaysInUseWhileNoOtherComes) {
  const uint64_t number = cluster_[5].epochs.number();
  cluster_.world.network.filter = [](const Packet& packet) {
    return packet.type() != Plan::kType || node_of(packet.to.address) != 5;
  };
  run(4);
  EXPECT_EQ(cluster_[5].epochs.number(), number);
  Placement& placement = cluster_[5].epochs.placement();
  while (const auto lender = placement.draw(1, 1)) placement.spend(*lender, 1);
  run(1);
  EXPECT_TRUE(placement.draw(1, 1));
}

TEST_F(HandOver, ALostPlanIsFetchedFromAnotherMember) {
  const uint64_t number = cluster_[5].epochs.number();
  cluster_.world.network.filter = [](const Packet& packet) {
    return packet.type() != Plan::kType || node_of(packet.from.address) != 0 ||
           node_of(packet.to.address) != 5;
  };
  run(1.7);
  EXPECT_EQ(cluster_[5].epochs.number(), number + 1);
}

TEST(Loss, ANodeThatMissesEveryPollOfARoundStillGetsItsPlan) {
  EpochCluster cluster(200);
  cluster.world.run_for(3 * kEpoch);
  const uint64_t number = cluster[0].epochs.number();
  std::optional<Peer> leaf;
  cluster.world.network.filter = [&](const Packet& packet) {
    const auto poll = packet.as<Poll>();
    if (poll && !leaf && poll->arc.count == 1) leaf = packet.to;
    return !poll || !leaf || packet.to.address != leaf->address;
  };
  cluster.world.run_until([&] { return leaf.has_value(); }, 2 * kEpoch);
  cluster.world.run_for(kEpoch * 9 / 10);
  EXPECT_EQ(cluster[node_of(leaf.value().address)].epochs.number(), number + 1);
}

TEST(Loss, ANodeJoinsInTimeAlthoughItsFirstTwoGreetingsAreLost) {
  EpochCluster cluster(20);
  cluster.world.run_for(3 * kEpoch);
  int greetings = 0;
  cluster.world.network.filter = [&](const Packet& packet) {
    return node_of(packet.from.address) != 20 || ++greetings > 2;
  };
  cluster.start(20);
  EXPECT_LE(cluster.epochs_until_united(), 1);
}

TEST_F(HandOver, AnHeirThatWakesUpLateGivesWayAndJoinsAgain) {
  cluster_[0].host.pause();
  run(3.5);
  cluster_[0].host.resume();
  EXPECT_EQ(run(1), R"(
3.5 node 0 asks to join
3.5 node 2 polls as the heir
3.5 node 2 plans for 6 nodes, heir 0
)");
}

class Strikes : public testing::TestWithParam<std::tuple<Step, Victims, Harm>> {};
INSTANTIATE_TEST_SUITE_P(
    EachStep, Strikes,
    testing::Combine(testing::Values(Step::named_heir, Step::half_polled, Step::gathering,
                                     Step::half_planned, Step::planned),
                     testing::Values(Victims::coordinator, Victims::and_three_successors,
                                     Victims::inner_node, Victims::rack),
                     testing::Values(Harm::kill, Harm::pause)));

TEST_P(Strikes, ANewPlanIsInForceWithinTwoEpochsWhenOnePacketInAHundredIsLost) {
  EpochCluster cluster(800);
  cluster.world.run_for(3 * kEpoch);
  cluster.world.network.conditions = {.one_way = 750us, .jitter = 1ms, .loss = 0.01};
  const auto [step, victims, harm] = GetParam();
  const Aftermath aftermath = strike(cluster, step, victims, harm);
  EXPECT_LE(aftermath.new_plan, 2);
  EXPECT_LE(aftermath.most_messages, 64);
  EXPECT_TRUE(aftermath.kept_evicting);
}

TEST_P(Strikes, ANewPlanIsInForceWithinTwoEpochs) {
  EpochCluster cluster(800);
  cluster.world.run_for(3 * kEpoch);
  const auto [step, victims, harm] = GetParam();
  const Aftermath aftermath = strike(cluster, step, victims, harm);
  EXPECT_LE(aftermath.new_plan, 2);
  EXPECT_LE(aftermath.most_messages, 64);
  EXPECT_TRUE(aftermath.kept_evicting);
  EXPECT_LE(aftermath.reunited, 2);
}

}  // namespace
}  // namespace pagelend::sim
