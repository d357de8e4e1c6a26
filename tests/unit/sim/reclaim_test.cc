#include "site.h"

namespace pagelend::sim {
namespace {

/// One job has six lenders, each half full.
class Reclaim : public Site {
 protected:
  Reclaim() { start(7, 1, 3 * kNodePages); }

  /// Jobs fill a third of the lenders, a run at a time, and never wait.
  void grow(Duration time_for_run) {
    while (nodes[1]->cache.memory.room() >= kRunPages) {
      for (const NodeIndex node : {1, 2}) {
        nodes[node]->host.turn(
            [&] { EXPECT_TRUE(nodes[node]->cache.memory.try_charge(kRunPages)); });
      }
      world.run_for(time_for_run);
    }
    world.run_for(1s);
  }
};

TEST_P(Reclaim, JobsThatGrowAtHalfTheLinksSpeedCostNoPage) {
  const size_t guests = hosted(1) + hosted(2);
  const uint64_t read = total(&OwnerCounters::fetched_disk);
  ASSERT_GT(guests, kNodePages / 2);
  grow(420us);
  EXPECT_EQ(total(&OwnerCounters::dropped), 0);
  EXPECT_GE(total(&OwnerCounters::moved), guests * 99 / 100);
  EXPECT_EQ(total(&OwnerCounters::fetched_disk), read);
}

TEST_P(Reclaim, QuickerJobsDropWhatHasNotLeft) {
  grow(20us);
  EXPECT_GT(total(&OwnerCounters::dropped), 0);
  EXPECT_GT(total(&OwnerCounters::moved), 0);
}

TEST_P(Reclaim, AsManyPagesLeaveAsAnAnnouncedJobAsksForAtTheLinksSpeed) {
  constexpr size_t kInTheWay = 2000;
  Cache& lender = nodes[1]->cache;
  const size_t stay = hosted(1) - kInTheWay;
  nodes[1]->host.turn([&] { lender.epochs.expect_demand(lender.memory.free() + kInTheWay, 5s); });
  world.run_for(kInTheWay * 7us * 3 / 2);
  EXPECT_LE(hosted(1), stay);
  world.run_for(2s);
  EXPECT_GE(hosted(1), stay - 2 * size_t{kRunPages});
  EXPECT_EQ(total(&OwnerCounters::dropped), 0);
}

TEST_P(Reclaim, PagesLeaveAheadOfAProgramOutsideTheNode) {
  Cache& lender = nodes[1]->cache;
  const size_t guests = hosted(1);
  lender.memory.cap_hosted(guests + 500);
  nodes[1]->host.turn([&] { lender.epochs.expect_growth(1500); });
  world.run_for(100ms);
  EXPECT_LE(hosted(1), guests - 1000);
  EXPECT_EQ(total(&OwnerCounters::dropped), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Reclaim, testing::Values(1, 2, 3));

}  // namespace
}  // namespace pagelend::sim
