#include "small_cluster.h"

namespace pagelend::test {
namespace {

using Room = SmallCluster;

TEST(Reservations, TogetherNeverExceedTheRoomAndLapse) {
  const auto owner = [](sim::NodeIndex node) { return Peer{sim::address_of(node)}; };
  Reservations reservations;
  const Time now{};
  EXPECT_EQ(reservations.grant(owner(1), 64, 100, now), 64);
  EXPECT_EQ(reservations.grant(owner(2), 64, 100, now), 36);
  EXPECT_EQ(reservations.grant(owner(3), 64, 100, now), 0);
  reservations.used(owner(1), 60);
  EXPECT_EQ(reservations.grant(owner(3), 64, 50, now), 10);
  EXPECT_EQ(reservations.grant(owner(4), 64, 50, now + 10ms), 50);
}

TEST(Reservations, FitALinksQueueHoweverManyAsk) {
  Reservations reservations;
  size_t granted = 0;
  for (sim::NodeIndex node = 0; node < 800; ++node) {
    granted += reservations.grant(Peer{sim::address_of(node)}, 64, 1'000'000, Time{});
  }
  EXPECT_GT(granted, 64);
  EXPECT_LT(granted * kPageBytes, sim::NetworkConditions().queue_bytes / 2);
}

TEST_F(Room, AFullLenderShowsFewOfItsOldPagesAtATimeButGivesUpAll) {
  placement.lenders.resize(1);
  LenderNode& node = *lenders[0];
  node.memory.cap_hosted(1000);
  lend(1000);
  world.run_for(2s);
  node.lender.set_terms({.intake = 10'000, .displace_from = age_of(1s)});
  EXPECT_LT(node.lender.room(), 100);
  for (PageIndex index = 1000; index < 2000; ++index) evict(index);
  world.run_for(50ms);
  EXPECT_EQ(node.lender.counters().displaced, 1000);
}

TEST_F(Room, NobodyWaitsLongForTheFramesOfPagesWhoseLendersAreAllSilent) {
  for (sim::NodeIndex node = 4; node <= 30; ++node) {
    lenders.push_back(std::make_unique<LenderNode>(world, node));
    placement.lenders.push_back(lenders.back()->host.peer());
  }
  lend(2048);
  world.run_for(100ms);
  world.network.isolate({0});
  for (PageIndex index = 2048; index < 3072; ++index) evict(index);
  const size_t others = memory.room();
  memory.force_charge(others);
  const Duration start = world.now();
  bool charged = false;
  memory.charge(1, [&] { charged = true; });
  ASSERT_TRUE(world.run_until([&] { return charged; }, 1s));
  EXPECT_LT((world.now() - start) / 1ms, 30);
  memory.release(others + 1);
  EXPECT_GT(owner.counters().not_placed, 0);
  read(3071);
}

TEST_F(Room, AClosedLenderStillTakesWhatWasSentButAsksForNoMore) {
  placement.lenders.resize(1);
  lenders[0]->lender.set_terms({.intake = 0, .latecomers_above = kPages - 10});
  lend(16);
  EXPECT_EQ(hosted(), 10);
  EXPECT_FALSE(placement.would_place(0));
}

}  // namespace
}  // namespace pagelend::test
