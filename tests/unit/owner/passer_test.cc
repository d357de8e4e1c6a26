#include "small_cluster.h"

namespace pagelend::test {
namespace {

constexpr PageIndex kLent = 900;

/// The first lender hosts everything, and may pass it on to the second.
class Passing : public SmallCluster {
 protected:
  Passing() {
    from.others.lenders = {to.host.peer()};
    placement.lenders.resize(1);
    lend(kLent);
  }
  void send_away(size_t wanted, size_t needed = 0) {
    from.host.turn([&] { from.lender.send_away(wanted, needed); });
  }
  void rewrite(PageIndex index) {
    set->forget(index);
    backing.file().set(index, 12345);
    evict(index);
  }

  LenderNode& from = *lenders[0];
  LenderNode& to = *lenders[1];
};

TEST_F(Passing, PagesMoveWithoutTheDiskOrTheOwnersLink) {
  const uint64_t before = world.network.received(0).bytes;
  send_away(kLent);
  world.run_for(10ms);
  EXPECT_EQ(to.memory.hosted(), kLent);
  EXPECT_EQ(from.memory.hosted(), 0);
  EXPECT_EQ(owner.counters().moved, kLent);
  EXPECT_LT(world.network.received(0).bytes - before, kPageBytes);
  world.run_for(10 * kEpoch);
  EXPECT_EQ(leased(), kLent);
  for (PageIndex index = 0; index < kLent; ++index) EXPECT_EQ(read(index), Outcome::remote);
  EXPECT_EQ(disk.counters().reads, 0);
}

TEST_F(Passing, FaultsFindPagesThatAreOnTheirWay) {
  send_away(kLent);
  size_t remote = 0;
  for (PageIndex index = 0; index < kLent; ++index) {
    set->fetch(index, Urgency::fault,
               [&](const Fetched& page) { remote += page.outcome == Outcome::remote ? 1 : 0; });
    world.run_for(15us);
  }
  world.run_for(50ms);
  EXPECT_GT(owner.counters().wasted_fetches, 0) << "some ask a lender that has just let go";
  EXPECT_EQ(remote, kLent);
}

TEST_F(Passing, APageThatWasForgottenIsNotUsedAndDoesNotStay) {
  set->forget(0);
  send_away(kLent);
  world.run_for(200ms);
  EXPECT_EQ(from.lender.counters().returned, kLent);
  EXPECT_EQ(owner.counters().moved, kLent - 1);
  EXPECT_EQ(hosted(), kLent - 1);
}

TEST_F(Passing, AnOlderVersionReplacesNoNewerOne) {
  placement.lenders.push_back(to.host.peer());
  placement.silent(from.host.peer());
  rewrite(7);
  world.run_for(1ms);
  send_away(kLent);
  world.run_for(200ms);
  EXPECT_EQ(from.lender.counters().returned, kLent);
  EXPECT_EQ(read(7), Outcome::remote);
}

TEST_F(Passing, APageThatIsReplacedOnItsWayIsNotReportedAsMoved) {
  send_away(kRunPages);
  rewrite(0);
  world.run_for(200ms);
  EXPECT_GE(owner.counters().moved, kRunPages - 1);
  EXPECT_EQ(read(0), Outcome::remote);
}

TEST_F(Passing, APageThatIsDamagedOnItsWayIsNotUsed) {
  world.network.conditions.damage = 1;
  send_away(kLent);
  world.run_for(20ms);
  world.network.conditions.damage = 0;
  for (PageIndex index = 0; index < kRunPages; ++index) read(index);
  EXPECT_GT(owner.counters().rejected, 0);
}

TEST_F(Passing, WithoutRoomElsewhereOnlyWhatIsNeededIsDropped) {
  to.lender.set_terms({});
  send_away(kLent, 100);
  world.run_for(2ms);
  EXPECT_EQ(from.memory.hosted(), kLent - 100);
  EXPECT_EQ(owner.counters().dropped, 100);
}

}  // namespace
}  // namespace pagelend::test
