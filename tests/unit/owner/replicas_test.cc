#include "core/replicas/replicator.h"
#include "small_cluster.h"

namespace pagelend::test {
namespace {

constexpr PageIndex kLent = 1024;

/// The first lender hosts everything, and the other two are its mirrors.
class Replication : public SmallCluster {
 protected:
  /// One mirror is drawn `in_a_row` times before the other is.
  explicit Replication(size_t in_a_row = 1) {
    mirrors.lenders.assign(in_a_row, placement.lenders[1]);
    mirrors.lenders.push_back(placement.lenders[2]);
    placement.lenders.resize(1);
    lend(kLent);
    world.run_for(3s);
    read(0);
    world.run_for(1ms);
  }
  size_t replicas() const { return lenders[1]->memory.replicas() + lenders[2]->memory.replicas(); }
  void kill_lender() {
    first.reset();
    placement.lenders = mirrors.lenders;
    lenders[0].reset();
  }
  /// The lender's own job leaves room for this many of its guests.
  void squeeze_lender(size_t pages) {
    placement.lenders = mirrors.lenders;
    lenders[0]->lender.set_terms({});
    lenders[0]->host.turn([&] { lenders[0]->memory.cap_hosted(pages); });
  }

  InTurn mirrors;
  std::optional<Replicator> first{std::in_place, lenders[0]->host.context(), lenders[0]->lender,
                                  lenders[0]->borrowing.links, mirrors};
};

class UnluckyReplication : public Replication {
 protected:
  UnluckyReplication() : Replication(40) {}
};

TEST_F(UnluckyReplication, NoLenderIsLeftOutWhileAnotherIsAMirrorTwice) {
  EXPECT_EQ(replicas(), kLent);
  EXPECT_GT(lenders[1]->memory.replicas(), 0);
  EXPECT_GT(lenders[2]->memory.replicas(), 0);
}

TEST_F(Replication, ADeadLendersPagesComeFromItsMirrorsAndGetANewPlace) {
  ASSERT_EQ(replicas(), kLent);
  kill_lender();
  for (PageIndex index = 1; index < kLent / 2; ++index) {
    EXPECT_NE(read(index), Outcome::disk) << index;
  }
  world.run_for(1s);
  EXPECT_EQ(owner.counters().fetched_disk, 0);
  EXPECT_GE(hosted(), kLent / 2);
  world.run_for(40s);
  EXPECT_EQ(replicas(), 0);
  EXPECT_EQ(read(kLent - 1), Outcome::remote);
}

TEST_F(Replication, MirrorsBecomeTheLendersOfLostPagesWhichNeverPassTheOwner) {
  kill_lender();
  read(1);
  world.run_for(150ms);
  EXPECT_EQ(hosted(), kLent - 2);
  EXPECT_EQ(owner.counters().moved, kLent - 2);
  EXPECT_EQ(owner.counters().refilled, 0);
}

TEST_F(Replication, PagesThatMirrorsServeButDoNotAdoptAreLentAnewAtAGentlePace) {
  LenderNode other(world, 4);
  kill_lender();
  placement.lenders.assign(4, other.host.peer());
  for (const size_t mirror : {1, 2}) lenders[mirror]->lender.set_terms({.intake = 1});
  read(1);
  world.run_for(150ms);
  EXPECT_GT(other.memory.hosted(), 0);
  EXPECT_LT(other.memory.hosted(), kLent * 7 / 8);
  world.run_for(1s);
  EXPECT_EQ(hosted() + other.memory.hosted(), kLent - 2);
}

// The mirrors are found dead only when they are asked, by when the refill has passed those pages.
TEST_F(Replication, PagesWhoseMirrorsHaveDiedTooAreAllRefilled) {
  for (PageIndex index = kLent; index < 4 * kLent; ++index) evict(index);
  world.run_for(3s);
  LenderNode other(world, 4);
  kill_lender();
  lenders.clear();
  placement.lenders = {other.host.peer()};
  world.run_for(3s);
  EXPECT_EQ(other.memory.hosted(), 4 * kLent - 1);
}

// tests/system/core/test_simulated_gaps.py runs it, and expects it to fail.
TEST_F(Replication, DISABLED_ARefillThatIsRefusedKeepsItsSecondCopies) {
  LenderNode other(world, 4);
  kill_lender();
  placement.lenders.assign(4, other.host.peer());
  for (LenderNode* each : {lenders[1].get(), lenders[2].get(), &other})
    each->lender.set_terms({.intake = 1});
  other.memory.cap_hosted(0);
  read(1);
  world.run_for(1s);
  ASSERT_GT(owner.counters().refused, 0);
  for (PageIndex index = 2; index < kLent; ++index) read(index);
  EXPECT_EQ(owner.counters().fetched_disk, 0) << "pages with second copies came from disk";
}

TEST_F(Replication, PagesThatALenderDropsComeFromItsMirrorsAndGetANewPlace) {
  squeeze_lender(kLent / 2);
  for (PageIndex index = 1; index < 100; ++index) EXPECT_NE(read(index), Outcome::disk) << index;
  world.run_for(1s);
  EXPECT_EQ(owner.counters().dropped, kLent / 2);
  EXPECT_GE(hosted(), kLent - 100);
  world.run_for(40s);
  EXPECT_EQ(replicas(), kLent / 2);
  for (PageIndex index = 100; index < kLent; ++index) EXPECT_EQ(read(index), Outcome::remote);
  EXPECT_EQ(disk.counters().reads, 0);
}

TEST_F(Replication, MirrorsOutlastTheirLendersLastPageWhileTheOwnerComesForThem) {
  squeeze_lender(0);
  placement.lenders.clear();
  for (PageIndex first = 1; first <= 4; ++first) {
    world.run_for(20s);
    for (PageIndex index = first; index < kLent; index += 4)
      EXPECT_EQ(read(index), Outcome::remote);
  }
  world.run_for(40s);
  EXPECT_EQ(replicas(), 0);
}

TEST_F(Replication, ADroppedPageThatHasChangedIsNotTakenFromItsMirror) {
  squeeze_lender(0);
  placement.lenders.clear();
  world.run_for(10ms);
  set->forget(7);
  backing.file().set(7, 12345);
  evict(7);
  EXPECT_EQ(read(7), Outcome::disk);
  EXPECT_EQ(read(8), Outcome::remote);
}

TEST_F(Replication, ADroppedPageThatReturnsToItsLenderKeepsItsNewReplica) {
  world.network.filter = [](const sim::Packet& packet) { return !packet.as<AdoptReplicas>(); };
  lenders[0]->memory.cap_hosted(kLent / 2);
  lenders[0]->memory.cap_hosted(kPages);
  world.run_for(5s);
  EXPECT_EQ(owner.counters().refilled, kLent / 2);
  EXPECT_FALSE(world.run_until([&] { return replicas() != kLent; }, 60s));
  EXPECT_EQ(disk.counters().reads, 0);
}

TEST_F(Replication, ASlowLenderIsPassedOverUntilItIsQuickAgain) {
  world.network.filter = [&](const sim::Packet& packet) {
    if (packet.from != lenders[0]->host.peer() || !packet.as<FetchedPages>()) return true;
    world.network.admit(packet, world.now() + 10ms);
    return false;
  };
  Duration waited{};
  for (PageIndex index = 1; index < 500; ++index) {
    const Result result = fetch(index);
    EXPECT_EQ(result.content, backing.file().at(index));
    waited += result.wait;
  }
  EXPECT_LT(waited, 500 * 400us);
  EXPECT_EQ(owner.counters().fetched_disk, 0);

  world.network.filter = nullptr;
  world.run_for(1s);
  const uint64_t served = lenders[0]->lender.counters().served;
  for (PageIndex index = 500; index < 600; ++index) read(index);
  EXPECT_EQ(lenders[0]->lender.counters().served, served + 100);
}

TEST_F(Replication, AnOlderReplicaIsNeverTakenForThePage) {
  set->forget(7);
  backing.file().set(7, 12345);
  evict(7);
  world.run_for(1ms);
  kill_lender();
  EXPECT_EQ(read(7), Outcome::disk);
  EXPECT_EQ(owner.counters().rejected, 1);
}

TEST_F(Replication, AMirrorThatHasNoReplicaYetHasLostNoPage) {
  evict(kLent);
  world.run_for(1ms);
  kill_lender();
  EXPECT_EQ(read(kLent), Outcome::disk);
  EXPECT_GT(lenders[1]->lender.counters().missed + lenders[2]->lender.counters().missed, 0);
  EXPECT_EQ(owner.counters().wasted_fetches, 0);
}

TEST_F(Replication, ReplicasCountAsFreeMemoryAndGoFirst) {
  Memory& mirror = lenders[1]->memory;
  ASSERT_GT(mirror.replicas(), 100);
  EXPECT_EQ(mirror.free(), kPages);
  mirror.force_charge(kPages - 100);
  EXPECT_LE(mirror.replicas(), 100);
  EXPECT_LE(mirror.own() + mirror.replicas(), mirror.limit());
}

TEST_F(Replication, AMirrorThatLosesItsReplicasIsFilledAgain) {
  Memory& mirror = lenders[1]->memory;
  mirror.force_charge(mirror.usable());
  ASSERT_LT(replicas(), kLent);
  mirror.release(mirror.usable());
  world.run_for(10s);
  EXPECT_EQ(replicas(), kLent);
}

TEST_F(Replication, OrphansAreFoundAfterTheirLenderWasEmptiedAndFilledAgain) {
  squeeze_lender(0);
  placement.lenders.clear();
  world.run_for(3s);
  lenders[0]->memory.cap_hosted(1);
  lenders[0]->lender.set_terms({.intake = 1});
  placement.lenders = {lenders[0]->host.peer()};
  placement.is_scarce = true;  // So nothing is refilled.
  evict(kLent);
  world.run_for(4s);
  ASSERT_EQ(lenders[0]->memory.hosted(), 1);
  for (PageIndex index = 1; index < kLent; ++index) read(index);
  EXPECT_EQ(disk.counters().reads, 0);
}

TEST_F(SmallCluster, ThePagesOfAnOwnerThatIsLongGoneGiveWayToSecondCopies) {
  sim::Host dead(world, 4);
  const std::vector<std::byte> page(memory.hosted_page_bytes());
  const Bytes payload = page;
  LenderNode& mirror = *lenders[1];
  for (PageIndex index = 0; index < kPages; ++index, world.run_for(20us))
    dead.context().router.send(mirror.host.peer(), PushPages{.set = {1, 2}, .pages = {{index}}},
                               {&payload, 1});
  world.run_for(1ms);
  ASSERT_EQ(mirror.memory.free(), 0);
  InTurn mirrors;
  mirrors.lenders = {mirror.host.peer()};
  const Replicator first(lenders[0]->host.context(), lenders[0]->lender,
                         lenders[0]->borrowing.links, mirrors);
  placement.lenders.resize(1);
  lend(kLent);
  world.run_for(50s);
  EXPECT_EQ(mirror.memory.hosted(), kPages);
  world.run_for(20s);
  EXPECT_EQ(mirror.memory.replicas(), kLent);
  EXPECT_GE(mirror.memory.hosted(), kPages - kLent - kRunPages);
}

TEST_F(SmallCluster, AFullMirrorHandsItsPlaceToANodeWithRoom) {
  InTurn mirrors;
  mirrors.lenders = {placement.lenders[1]};
  const Peer roomy = placement.lenders[2];
  placement.lenders.resize(1);
  const Replicator first(lenders[0]->host.context(), lenders[0]->lender,
                         lenders[0]->borrowing.links, mirrors);
  lend(kLent);
  world.run_for(3s);
  Memory& full = lenders[1]->memory;
  ASSERT_EQ(full.replicas(), kLent);
  full.force_charge(full.free() - kLent);
  mirrors.lenders.push_back(roomy);
  for (PageIndex index = kLent; index < kLent * 5 / 4; ++index) evict(index);
  world.run_for(10s);
  EXPECT_EQ(full.replicas() + lenders[2]->memory.replicas(), kLent * 5 / 4);
}

TEST_F(Replication, ReplicasGoWithTheirPages) {
  set.reset();
  world.run_for(200ms);
  EXPECT_EQ(replicas(), 0);
}

TEST_F(Replication, PagesThatKeepChangingAreNotCopied) {
  for (int round = 0; round < 20; ++round) {
    for (PageIndex index = 0; index < kLent; ++index) set->forget(index);
    lend(kLent);
    world.run_for(200ms);
    EXPECT_EQ(replicas(), 0);
  }
}

TEST_F(Replication, AMirrorThatOnlyExpectsAJobKeepsItsReplicas) {
  for (const size_t mirror : {1, 2})
    lenders[mirror]->lender.set_terms({.keep_free = kPages, .latecomers_above = 512});
  world.run_for(3s);
  EXPECT_EQ(replicas(), kLent);
  for (const size_t mirror : {1, 2}) lenders[mirror]->lender.set_terms({.lends = false});
  world.run_for(10ms);
  EXPECT_EQ(replicas(), 0);
}

TEST_F(Replication, AnOwnerThatHasLongBeenIdleKnowsTheMirrors) {
  world.run_for(3min);
  kill_lender();
  world.run_for(5s);
  for (PageIndex index = 1; index < kLent; ++index) read(index);
  EXPECT_EQ(disk.counters().reads, 0);
}

}  // namespace
}  // namespace pagelend::test
