#include "site.h"

namespace pagelend::sim {
namespace {

class InRacks : public Site {
 protected:
  void lose_nodes_from(NodeIndex first) {
    const uint64_t read = total(&OwnerCounters::fetched_disk);
    size_t lost = 0;
    for (NodeIndex node = first; node < nodes.size(); ++node) lost += hosted(node);
    ASSERT_GT(lost, kNodePages / 4);
    for (; nodes.size() > first; nodes.pop_back()) nodes.back()->host.cut_off();
    world.run_for(5s);
    EXPECT_LT(total(&OwnerCounters::fetched_disk) - read, lost / 50) << "they came from disk";
  }
};

TEST_P(InRacks, PagesStayInTheirRackThoughTheSampleHasFewOfItsLenders) {
  start(200, 1, 2 * kNodePages, {.racks = racks_for(200, 10)});
  size_t near = 0;
  for (NodeIndex node = 1; node < 10; ++node) {
    EXPECT_GT(hosted(node), 0);
    near += hosted(node);
  }
  EXPECT_GT(near, nodes[0]->cache.owner.lent_pages() * 8 / 10);
}

TEST_P(InRacks, ARackOfOwnersDoesNotOverrunItsOnlyLender) {
  start(48, 11, 3 * kNodePages / 2, {.racks = racks_for(48, 12)});
  EXPECT_GT(hosted(11), kNodePages * 8 / 10);
  EXPECT_LT(total(&OwnerCounters::refused), total(&OwnerCounters::pushed) / 1000);
  EXPECT_EQ(total(&OwnerCounters::not_placed), 0);
  EXPECT_EQ(world.network.received(11).overruns, 0);
}

TEST_P(InRacks, PagesLeaveLendersThatAreFarAway) {
  start(11, 1, 3 * kNodePages);
  const double usual = speed();
  const uint64_t read = total(&OwnerCounters::fetched_disk);
  world.network.filter = [&](const Packet& packet) {
    if (node_of(packet.to.address) < 9) return true;
    world.network.admit(packet, world.now() + 2ms);
    return false;
  };
  speed();
  EXPECT_GT(speed(), 0.95 * usual);
  EXPECT_GT(total(&OwnerCounters::moved), kNodePages / 4);
  EXPECT_EQ(total(&OwnerCounters::fetched_disk), read);
}

TEST_P(InRacks, PagesLeaveASlowLenderThoughLittleMemoryIsFree) {
  start(9, 1, 15 * kNodePages / 2);
  const double usual = speed();
  const size_t had = hosted(8);
  ASSERT_GT(had, kNodePages * 3 / 4);
  world.network.filter = [&](const Packet& packet) {
    if (node_of(packet.from.address) != 8) return true;
    world.network.admit(packet, world.now() + 8ms);
    return false;
  };
  world.run_for(10s);
  EXPECT_LT(hosted(8), had / 10);
  EXPECT_GT(speed(), 0.9 * usual);
}

TEST_P(InRacks, ADeathInAFullClusterCostsLittleMoreThanWasLost) {
  constexpr size_t kOwners = 4;
  start(kOwners + 16, kOwners, 5 * kNodePages);
  world.run_for(20s);
  const auto lent = [this](size_t owner) { return nodes[owner]->cache.owner.lent_pages(); };
  std::array<size_t, kOwners> before{};
  for (size_t owner = 0; owner < kOwners; ++owner) before.at(owner) = lent(owner);
  const size_t lost = hosted(kOwners + 15);
  ASSERT_GT(lost, kNodePages * 3 / 4);
  const uint64_t refilled = total(&OwnerCounters::refilled);
  nodes.back()->host.cut_off();
  nodes.pop_back();
  for (int look = 0; look < 100; ++look) {
    world.run_for(200ms);
    for (size_t owner = 0; owner < kOwners; ++owner)
      ASSERT_GT(lent(owner) + 3 * lost / 2, before.at(owner)) << owner << " at look " << look;
  }
  EXPECT_LT(total(&OwnerCounters::refilled) - refilled, 2 * lost);
}

TEST_P(InRacks, SecondCopiesOutliveARack) {
  start(12, 1, 5 * kNodePages, {.racks = racks_for(12, 3)});
  world.run_for(8s);
  lose_nodes_from(9);
}

// An open bug, which test_simulated_gaps.py expects.
TEST_P(InRacks, DISABLED_SecondCopiesOutliveARackSoonAfterTheFilling) {
  start(12, 1, 5 * kNodePages, {.racks = racks_for(12, 3)});
  lose_nodes_from(9);
}

TEST_P(InRacks, SecondCopiesAreMadeAgainAfterACut) {
  start(24, 2, kNodePages * 11 / 2, {.racks = racks_for(24, 4)});
  world.run_for(4s);
  for (NodeIndex first = 0; first < 24; first += 4)
    world.network.isolate({first, first + 1, first + 2, first + 3});
  world.run_for(3s);
  world.network.heal();
  world.run_for(10s);
  lose_nodes_from(20);
}

TEST_P(InRacks, SecondCopiesLeaveTheirRackOnceItIsBack) {
  start(12, 1, 4 * kNodePages, {.racks = racks_for(12, 3)});
  world.network.isolate({9, 10, 11});
  world.run_for(4s);
  world.network.heal();
  world.run_for(10s);
  size_t in_rack = 0;
  size_t elsewhere = 0;
  world.network.filter = [&](const Packet& packet) {
    if (packet.type() == ReplicaChanges::kType && node_of(packet.from.address) >= 9)
      ++(node_of(packet.to.address) >= 9 ? in_rack : elsewhere);
    return true;
  };
  world.run_for(1s);
  world.network.filter = nullptr;
  EXPECT_GT(elsewhere, 0);
  EXPECT_EQ(in_rack, 0);
}

TEST_P(InRacks, EquallyFarLendersPassNoPagesToEachOther) {
  world.network.filter = [this](const Packet& packet) {
    if (node_of(packet.to.address) < 2) return true;
    world.network.admit(packet, world.now() + 1500us);
    return false;
  };
  start(7, 1, 3 * kNodePages);
  jobs.front().change({.pattern = {.pages = 3 * kNodePages}, .think = 10ms});
  world.run_for(8s);
  const uint64_t moved = total(&OwnerCounters::moved);
  world.run_for(20s);
  EXPECT_GT(nodes[0]->cache.owner.lent_pages(), 3 * kNodePages / 2);
  EXPECT_LT(total(&OwnerCounters::moved) - moved, kNodePages / 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InRacks, testing::Values(1, 2));

}  // namespace
}  // namespace pagelend::sim
