#include "small_cluster.h"

namespace pagelend::test {
namespace {

/// The cluster is full, and the owner has 100 frames that it does not use.
class LeftoverPages : public SmallCluster {
 protected:
  LeftoverPages() {
    placement.is_full = true;
    memory.force_charge(kPages - 100);
  }

  void grow(size_t pages) {
    host.turn([&] { memory.force_charge(pages); });
  }
};

TEST_F(LeftoverPages, StayOnTheirNodeAndCostItNoRoom) {
  const size_t room = memory.room();
  lend(50);
  EXPECT_EQ(hosted(), 0);
  EXPECT_EQ(memory.room(), room);
  EXPECT_EQ(read(7), Outcome::local);
  EXPECT_EQ(memory.room(), room);
}

TEST_F(LeftoverPages, AreNotKeptWhileIdleMemoryIsFree) {
  placement.is_full = false;
  lend(50);
  EXPECT_EQ(hosted(), 50);
}

TEST_F(LeftoverPages, AnOlderVersionIsNeverServed) {
  lend(50);
  set->forget(7);
  backing.file().set(7, 1234);
  set->on_disk(7, 1);
  EXPECT_EQ(read(7), Outcome::disk);
}

TEST_F(LeftoverPages, GiveWayAtOnceOldestFirst) {
  lend(50);
  placement.lenders.clear();
  grow(80);
  EXPECT_EQ(owner.counters().not_placed, 30);
  memory.release(80);
  EXPECT_EQ(read(29), Outcome::disk);
  EXPECT_EQ(read(30), Outcome::local);
}

TEST_F(LeftoverPages, GoToLendersAheadOfSteadyDemand) {
  for (PageIndex index = 0; index < 4000; index += 4) {
    host.turn([&] {
      for (PageIndex page = index; page < index + 4; ++page) evict(page);
    });
    world.run_for(1ms);
  }
  EXPECT_LT(owner.counters().not_placed, 40);
  EXPECT_NEAR(static_cast<double>(hosted() + owner.counters().not_placed), 4000 - 90, 10);
}

TEST_F(LeftoverPages, ThatWaitForSilentLendersLeaveRoomForFramesThatCannotWait) {
  const size_t reserve = memory.limit() - memory.usable();
  lend(100);
  lenders.clear();
  grow(100 - reserve);
  world.run_for(1ms);
  ASSERT_GT(memory.own(), memory.usable()) << "none was passed on";
  grow(reserve / 2);
  EXPECT_LE(memory.own(), memory.limit());
}

TEST_F(LeftoverPages, GoWithTheirSet) {
  lend(50);
  set.reset();
  grow(100);
  EXPECT_EQ(owner.counters().not_placed, 0);
}

}  // namespace
}  // namespace pagelend::test
