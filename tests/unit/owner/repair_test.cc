#include "unit/owner/small_cluster.h"

namespace pagelend::test {
namespace {

using Repair = SmallCluster;

TEST_F(Repair, AColdSetIsReadInBulk) {
  set->on_disk(0, 10'000);
  Random random(1);
  size_t from_disk = 0;
  for (int i = 0; i < 2000; ++i) {
    const auto index = static_cast<PageIndex>(random() % 10'000);
    from_disk += read(index) == Outcome::disk ? 1 : 0;
    evict(index);
  }
  EXPECT_EQ(hosted(), 10'000);
  EXPECT_LT(from_disk, 100);
  EXPECT_LT(disk.counters().pages_read, 10'300);
}

TEST_F(Repair, RefillGoesOnWhileFaultsFillTheDisksQueue) {
  constexpr PageIndex kSet = 100'000;
  constexpr PageIndex kThreads = 8;
  set->on_disk(0, kSet);
  Random random(1);
  Duration longest{};
  std::function<void(PageIndex)> fault = [&](PageIndex thread) {
    const auto index = static_cast<PageIndex>(random() % (kSet / kThreads) * kThreads + thread);
    set->fetch(index, Urgency::fault, [&, thread, index, asked = world.now()](const Fetched& page) {
      EXPECT_EQ(sim::content_of(page.bytes), backing.file().at(index));
      longest = std::max(longest, world.now() - asked);
      fault(thread);
    });
  };
  for (PageIndex thread = 0; thread < kThreads; ++thread) fault(thread);
  world.run_for(2s);
  EXPECT_GT(hosted(), 15'000);
  EXPECT_LT(longest, 40ms);
  set.reset();
}

TEST_F(Repair, ASetThatIsBarelyUsedIsBarelyRead) {
  set->on_disk(0, 1'000'000);
  EXPECT_EQ(read(500'000), Outcome::disk);
  world.run_for(10s);
  EXPECT_LE(disk.counters().pages_read, Refill::kEarnedByFault + Backing::kMaxReadPages);
}

TEST_F(Repair, MemoryThatWillSoonBeTakenIsRefilledOnlyFromStretchesWithManyHoles) {
  placement.is_fleeting = true;
  for (PageIndex index = 0; index < 1024; index += 64) set->on_disk(index, 1);
  set->on_disk(2048, 256);
  EXPECT_EQ(read(0), Outcome::disk);
  world.run_for(1s);
  EXPECT_EQ(hosted(), 256);
  EXPECT_EQ(disk.counters().reads, 3);
}

TEST_F(Repair, ALostLendersPagesReturnInLongReads) {
  lend(3072);
  world.run_for(100ms);
  lenders[0].reset();
  world.run_for(2s);
  EXPECT_EQ(hosted(), 3072);
  EXPECT_LE(disk.counters().reads, 1024 / kRunPages);
  EXPECT_TRUE(placement.freed_at.empty()) << "room at a dead lender would draw pages to it";
}

TEST_F(Repair, ARefillThatFindsNoRoomForAWhileGoesOnAfterwards) {
  lend(3072);
  const auto dropped = lenders[0]->memory.usable();
  ASSERT_TRUE(lenders[0]->memory.try_charge(dropped));
  ASSERT_TRUE(world.run_until([&] { return owner.counters().refilled > 100; }, 1s));
  for (const auto& node : lenders) node->lender.set_terms({});
  world.run_for(3 * kEpoch);
  ASSERT_LT(hosted(), 2600);
  ASSERT_GT(owner.counters().not_placed, 0);
  lenders[0]->memory.release(dropped);
  for (const auto& node : lenders) {
    node->lender.set_terms({.intake = kPages});
    placement.heard(node->host.peer(), kPages, 0);
  }
  world.run_for(3 * kEpoch);
  EXPECT_EQ(hosted(), 3072);
  const uint64_t reads = disk.counters().reads;
  for (PageIndex index = 0; index < 3072; ++index) EXPECT_EQ(read(index), Outcome::remote);
  EXPECT_EQ(disk.counters().reads, reads);
}

TEST_F(Repair, OwnDemandDropsGuestsAtOnceAndTheyMoveElsewhere) {
  lend(900);
  ASSERT_TRUE(lenders[0]->memory.try_charge(lenders[0]->memory.usable()));
  EXPECT_EQ(lenders[0]->memory.hosted(), 0);
  world.run_for(500ms);
  EXPECT_EQ(hosted(), 900);
  EXPECT_EQ(owner.counters().wasted_fetches, 0);
}

TEST_F(Repair, ARefusedPageGoesToAnotherLender) {
  lenders[1]->lender.set_terms({});
  lend(900);
  EXPECT_EQ(hosted(), 900);
  EXPECT_EQ(lenders[1]->memory.hosted(), 0);
}

TEST_F(Repair, ALenderThatIsHeardAgainIsUsedAgain) {
  placement.lenders.resize(1);
  lend(10);
  world.network.isolate({1});
  world.run_for(kEpoch + 500ms);
  EXPECT_FALSE(placement.would_place(0));
  world.network.heal();
  world.network.filter = [probes = false](const sim::Packet& packet) mutable {
    probes |= packet.as<LeaseRenewed>().has_value();
    return probes || !packet.as<Probe>();
  };
  world.run_for(kEpoch);
  EXPECT_TRUE(placement.would_place(0));
}

TEST_F(Repair, WithNoIdleMemoryEvictionsGoToDisk) {
  for (const auto& node : lenders) node->lender.set_terms({});
  lend(100);
  EXPECT_EQ(memory.own(), 0);
  EXPECT_EQ(read(7), Outcome::disk);
  world.run_for(1s);
  EXPECT_EQ(disk.counters().pages_read, 1);
}

TEST_F(Repair, RefillRestsWhileItsPagesFindNoLender) {
  for (const auto& node : lenders) node->lender.set_terms({});
  set->on_disk(0, 10'000);
  for (PageIndex index = 0; index < 1000; ++index) {
    for (const Peer& lender : placement.lenders) placement.heard(lender, 1000, 0);
    read(index * 10);
  }
  EXPECT_LT(disk.counters().pages_read, 6000);
}

TEST_F(Repair, AClosedSetLeavesLendersAtOnce) {
  lend(2000);
  world.run_for(100ms);
  set.reset();
  world.run_for(10ms);
  EXPECT_EQ(hosted(), 0);
}

TEST_F(Repair, ALeaseLastsWhileItsOwnerIsHeardAndNoLonger) {
  lend(100);
  world.run_for(10 * kEpoch);
  EXPECT_EQ(leased(), 100);
  host.pause();
  world.run_for(3 * kEpoch);
  EXPECT_EQ(leased(), 0);
  host.resume();
  world.run_for(kEpoch);
  EXPECT_EQ(leased(), 100);
}

TEST_F(Repair, ALeaseLastsThroughATakeOverAndNoLonger) {
  lend(100);
  SetId id;
  world.network.filter = [&](const sim::Packet& packet) {
    if (const auto renewal = packet.as<RenewLease>()) id = renewal->set;
    return true;
  };
  world.run_for(3 * kEpoch);
  world.network.filter = nullptr;
  for (const Peer& lender : placement.lenders)
    host.context().router.send(lender, RenewLease{id, RenewLease::kTakingOver});
  host.pause();
  world.run_for(9 * kEpoch);
  EXPECT_EQ(leased(), 100);
  world.run_for(2 * kEpoch);
  EXPECT_EQ(leased(), 0);
}

TEST_F(Repair, SupersededPagesLeaveThoughTheirReleaseIsLost) {
  lend(100);
  world.network.filter = [](const sim::Packet& packet) { return !packet.as<ReleasePages>(); };
  for (PageIndex index = 0; index < 100; index += 2) set->forget(index);
  world.run_for(10ms);
  EXPECT_EQ(hosted(), 100);
  world.network.filter = nullptr;
  world.run_for(2 * kEpoch);
  EXPECT_EQ(hosted(), 50);
}

/// An owner that keeps fetching from its one lender.
class BusyOwner : public SmallCluster {
 protected:
  BusyOwner() {
    placement.lenders.resize(1);
    lend(100);
  }
  // The set still sends as it goes, when `renewals` has gone.
  void fetch_for(Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; world.run_for(kEpoch / 10)) {
      EXPECT_EQ(read(99), Outcome::remote);
      evict(99);
    }
  }
  void lose_renewals(size_t count) {
    world.network.filter = [this, count](const sim::Packet& packet) {
      return !packet.as<RenewLease>() || ++renewals > count;
    };
  }

  size_t renewals = 0;
};

TEST_F(BusyOwner, RenewsNoLease) {
  lose_renewals(0);
  fetch_for(10 * kEpoch);
  EXPECT_EQ(renewals, 0);
  EXPECT_EQ(hosted(), 100);
}

TEST_F(BusyOwner, StillFindsPagesWhoseReleaseWasLost) {
  world.network.filter = [](const sim::Packet& packet) { return !packet.as<ReleasePages>(); };
  for (PageIndex index = 0; index < 100; index += 2) set->forget(index);
  fetch_for(kEpoch / 2);
  EXPECT_EQ(hosted(), 100);
  world.network.filter = nullptr;
  fetch_for(2 * kEpoch);
  EXPECT_EQ(hosted(), 50);
}

TEST_F(BusyOwner, KeepsItsLeaseThoughTheFirstRenewalAfterItsLastFetchIsLost) {
  for (int tenths = 1; tenths <= 10; ++tenths) {
    fetch_for(kEpoch * tenths / 10);
    renewals = 0;
    lose_renewals(1);
    EXPECT_FALSE(world.run_until([&] { return leased() < 100; }, 4 * kEpoch)) << tenths;
    EXPECT_EQ(owner.counters().refilled, 0) << tenths;
    EXPECT_EQ(hosted(), 100) << tenths;
  }
}

TEST_F(Repair, CopiesOfResidentPagesGoWhenMemoryIsShort) {
  lend(100);
  for (PageIndex index = 0; index < 30; ++index) read(index);
  placement.is_scarce = true;
  read(30);
  world.run_for(2 * kEpoch);
  EXPECT_EQ(hosted(), 69);
}

TEST_F(Repair, AFewFetchedPagesKeepTheirCopiesForAnEpochAndLeaveWithoutAPush) {
  lend(1000);
  world.run_for(kEpoch);
  placement.is_scarce = true;
  placement.free = 0.225;  // A third of what is beyond a tenth is a 24th.
  for (PageIndex index = 0; index < 100; ++index) read(index);
  world.run_for(kEpoch / 4);
  EXPECT_EQ(hosted(), 900 + 1000 / 24);

  for (PageIndex index = 0; index < 20; ++index) evict(index);
  world.run_for(kEpoch);
  EXPECT_EQ(owner.counters().pushed, 1000);
  EXPECT_EQ(hosted(), 920);
  EXPECT_EQ(read(0), Outcome::remote);
}

TEST_F(Repair, NoFetchedPageKeepsItsCopyInTheLastTenth) {
  lend(1000);
  placement.is_scarce = true;
  placement.free = 0.1;
  for (PageIndex index = 0; index < 100; ++index) read(index);
  world.run_for(kEpoch / 4);
  EXPECT_EQ(hosted(), 900);
}

TEST_F(Repair, AVictimThatLeavesWithoutItsBytesKeepsItsCopyThroughASweep) {
  lend(100);
  for (PageIndex index = 0; index < 30; ++index) read(index);
  ASSERT_FALSE(set->wants_bytes(0));
  ASSERT_FALSE(set->wants_bytes(1));
  placement.is_scarce = true;
  ASSERT_TRUE(world.run_until([&] { return hosted() <= 72; }, 2 * kEpoch));
  set->evicted(0, {}, 0);
  world.run_for(2 * kEpoch);
  EXPECT_EQ(hosted(), 71) << "page 1 has stayed, so its copy goes";
  EXPECT_EQ(read(0), Outcome::remote);
}

TEST_F(Repair, SuchCopiesGoWithinThreeEpochsFromAFullSizeSetToo) {
  constexpr PageIndex kApart = 4000;  // 3,000 such steps span 90 GB.
  for (PageIndex step = 0; step < 3000; ++step) evict(step * kApart);
  world.run_for(kEpoch);
  for (PageIndex step = 0; step < 3000; step += 2) read(step * kApart);
  EXPECT_EQ(hosted(), 3000);
  placement.is_scarce = true;
  world.run_for(3 * kEpoch);
  EXPECT_EQ(hosted(), 1500);
}

TEST_F(Repair, AFullLenderGivesUpItsOldestGuestForAYoungerOne) {
  placement.lenders.resize(1);
  LenderNode& node = *lenders[0];
  node.memory.cap_hosted(2);
  node.lender.set_terms({.intake = 100, .displace_from = age_of(1s)});
  const auto lend_aged = [&](PageIndex index, Duration age) {
    const auto page = sim::make_page(backing.file().at(index), kBytes);
    set->evicted(index, memory.copy_to_frame(page), age_of(age));
    world.run_for(5ms);
    placement.heard(node.host.peer(), 1, 0);
  };
  lend_aged(0, 10ms);
  lend_aged(1, 60s);
  lend_aged(2, 10ms);
  lend_aged(3, 10ms);
  EXPECT_EQ(node.lender.counters().displaced, 1);
  EXPECT_EQ(read(0), Outcome::remote);
  EXPECT_EQ(read(2), Outcome::remote);
  EXPECT_EQ(read(1), Outcome::disk);
  EXPECT_EQ(read(3), Outcome::disk);
}

}  // namespace
}  // namespace pagelend::test
