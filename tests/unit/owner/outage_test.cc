#include "core/owner/allowance.h"
#include "small_cluster.h"

namespace pagelend::test {
namespace {

constexpr PageIndex kLent = 1024;

/// The owner has been cut off from its one lender for longer than its lease. Another has not.
class Outage : public SmallCluster {
 protected:
  Outage() {
    placement.lenders.resize(1);
    other_placement.lenders = placement.lenders;
    lend_others(0, 100);
    world.run_for(10s);
    lend(kLent);
    world.run_for(100ms);
    world.network.isolate({0});
    world.run_for(6s);
  }
  void lend_others(PageIndex first, PageIndex end) {
    for (PageIndex index = first; index < end; ++index) {
      const auto page = sim::make_page(other_backing.file().at(index), kBytes);
      other_set->evicted(index, other_memory.copy_to_frame(page), 0);
    }
    world.run_for(100ms);
  }
  void heal() {
    world.network.heal();
    world.run_for(1s);
  }

  LenderNode& node = *lenders[0];
  sim::Host other_host{world, 4};
  Memory other_memory{other_host.context().timers, kPages, kBytes};
  ResidentSet other_resident{other_host.context(), other_memory};
  InTurn other_placement;
  sim::CheapCipher key{8};
  Owner other{other_host.context(), other_memory, other_resident, other_placement, key, kEpoch};
  sim::FakeDisk other_disk{other_host.context()};
  sim::FakeBacking other_backing{other_disk, 2};
  std::unique_ptr<PrivateSet> other_set = other.open(other_backing);
};

TEST_F(Outage, CostsNoPageThatNobodyNeeds) {
  for (const Duration longer : {Duration(0s), Duration(5min)}) {
    world.network.isolate({0});
    world.run_for(longer);
    ASSERT_EQ(node.lender.lapsed(), kLent);
    heal();
    for (PageIndex index = 0; index < kLent; ++index) EXPECT_EQ(read(index), Outcome::remote);
    EXPECT_EQ(node.lender.lapsed(), 0);
    EXPECT_EQ(disk.counters().reads, 0);
    lend(kLent);
  }
}

TEST_F(Outage, APageThatChangedMeanwhileIsNotTakenFromItsLender) {
  set->forget(7);
  backing.file().set(7, 12345);
  evict(7);
  world.run_for(1s);
  heal();
  EXPECT_EQ(fetch(7).content, backing.file().at(7));
  EXPECT_EQ(owner.counters().rejected, 0);
}

TEST_F(Outage, LapsedPagesAreRoomForOtherOwners) {
  node.memory.cap_hosted(kLent + 100);
  EXPECT_EQ(node.lender.room(), kLent);
  EXPECT_EQ(node.lender.ages().total(), 100);
  lend_others(100, 600);
  EXPECT_EQ(other_set->lent_pages(), 600);
  EXPECT_EQ(node.lender.lapsed(), kLent - 500);
}

TEST_F(Outage, LapsedPagesGoFirstAndTheirOwnerRefillsThemInBulk) {
  node.memory.cap_hosted(kLent / 2 + 100);
  EXPECT_EQ(node.lender.counters().abandoned, kLent / 2);
  EXPECT_EQ(leased(), 100);
  node.memory.cap_hosted(kPages);
  heal();
  world.run_for(2 * kEpoch);
  EXPECT_EQ(owner.counters().refilled, kLent / 2);
  for (PageIndex index = 0; index < kLent; ++index) EXPECT_EQ(read(index), Outcome::remote);
  EXPECT_LE(disk.counters().reads, kLent / 2 / kRunPages);
}

TEST_F(Outage, ASetThatWasClosedMeanwhileGoesOnceItsOwnerIsBack) {
  set.reset();
  world.run_for(kEpoch);
  ASSERT_EQ(node.lender.lapsed(), kLent);
  heal();
  EXPECT_EQ(hosted(), 100);
}

TEST_F(Outage, AnOwnerThatStaysAwayForAnHourIsTakenForDead) {
  host.pause();
  world.run_for(59min);
  EXPECT_EQ(hosted(), kLent + 100);
  world.run_for(1min);
  EXPECT_EQ(hosted(), 100);
}

TEST_F(SmallCluster, AWaitingJobKeepsLentPagesThatAreOutOfReach) {
  struct WithTurns : InTurn {
    Admission* admission() override { return &turns; }
    Admission turns{BootId{1, 2}};
  } plan;
  struct OfJob : Backing {
    explicit OfJob(Backing& inner) : pages(inner) {}
    bool belongs_to_job() const override { return true; }
    void read(std::vector<PageRead> wanted, std::shared_ptr<const Precedence> precedence,
              ReadDone done) override {
      pages.read(std::move(wanted), std::move(precedence), std::move(done));
    }
    Allowance* allowance() const override { return &allowed; }
    Backing& pages;
    mutable Allowance allowed;
  } heap(backing);
  plan.lenders = {placement.lenders[0], placement.lenders[1]};
  sim::Host node(world, 4);
  Memory frames(node.context().timers, kPages, kBytes);
  ResidentSet in_use(node.context(), frames);
  Owner its_owner(node.context(), frames, in_use, plan, cipher, kEpoch);
  set = its_owner.open(heap);
  const auto lent_once_it_waits = [&] {
    plan.turns.adopt(1, kLastRank, {{.user = 0, .last = 0}});
    return set->lent_pages();
  };
  lend(kLent);
  world.run_for(100ms);
  world.network.isolate({4});
  world.run_for(6s);
  EXPECT_EQ(lent_once_it_waits(), kLent);
  const size_t beyond_cut = lenders[1]->memory.hosted();
  ASSERT_GT(beyond_cut, 0);
  world.network.heal();
  world.network.isolate({2});
  world.run_for(2s);
  EXPECT_EQ(lent_once_it_waits(), beyond_cut);
  world.run_for(100ms);
  EXPECT_EQ(lenders[0]->memory.hosted(), 0);
  world.network.heal();
  world.run_for(2s);
  EXPECT_EQ(lent_once_it_waits(), 0);
  set.reset();
}

}  // namespace
}  // namespace pagelend::test
