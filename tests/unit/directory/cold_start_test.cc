#include "unit/directory/reading_cluster.h"

namespace pagelend::test {
namespace {

using ColdStart = ReadingCluster;

TEST_F(ColdStart, ReadersThatStartTogetherReadTheSetOnceAndLendersHoldItOnce) {
  start(40, 10);
  read_on(40);
  world.run_for(200ms);
  EXPECT_EQ(disk_part(3s), 0);
  EXPECT_LT(pages_read(), 1.1 * kSetPages);
  EXPECT_EQ(reported(&SharedSetReport::in_memory), kSetPages);
  EXPECT_LT(held(), 1.2 * kSetPages);
  EXPECT_LT(counted(&DirectoryCounters::arrived_indirectly),
            counted(&DirectoryCounters::arrived) / 100);
}

TEST_F(ColdStart, LostAnnouncementsDoNotLeaveReadersOnDiskForAnEpoch) {
  start(40, 10);
  const Duration until = world.now() + 25ms;
  world.network.filter = [this, until](const sim::Packet& packet) {
    return packet.type() != Announce::kType || world.now() >= until;
  };
  read_on(40);
  world.run_for(200ms);
  EXPECT_EQ(disk_part(1s), 0);
}

TEST_F(ColdStart, ARunWhoseGrantIsLostIsClaimedAgain) {
  start(40, 10);
  world.network.filter = [lost = false](const sim::Packet& packet) mutable {
    const auto entries = packet.as<Entries>();
    return !entries || entries->granted.empty() || std::exchange(lost, true);
  };
  read_on(40);
  world.run_for(200ms);
  EXPECT_EQ(disk_part(1s), 0);
}

TEST_F(ColdStart, OneReaderLoadsAtOverHalfItsDisksSpeed) {
  start(1, 4);
  read_on(1);
  EXPECT_TRUE(
      world.run_until([&] { return counted(&DirectoryCounters::loaded) == kSetPages; }, 900ms));
}

TEST_F(ColdStart, ReadersThatStreamInStepWaitForEachOthersReads) {
  start(20, 5);
  std::vector<PageIndex> next(20);
  std::function<void(size_t)> fetch_next = [&](size_t node) {
    if (next[node] == kSetPages) return;
    nodes[node]->fetch(next[node]++, Urgency::ahead, [&, node] { fetch_next(node); });
  };
  for (size_t node = 0; node < 20; ++node) {
    nodes[node]->open();
    for (int window = 0; window < 64; ++window) fetch_next(node);
  }
  EXPECT_TRUE(world.run_until([&] { return tally.faults == 20 * kSetPages; }, 1s));
  EXPECT_LT(pages_read(), 1.1 * kSetPages);
}

TEST_F(ColdStart, WithNoIdleMemoryReadersServeEachOtherAndLeaveTheirSharesBehind) {
  start(40, 0);
  read_on(40);
  world.run_for(500ms);
  EXPECT_EQ(disk_part(1s), 0);
  EXPECT_LT(pages_read(), 1.2 * kSetPages);
  EXPECT_EQ(reported(&SharedSetReport::hosted), 0);
  for (const auto& node : nodes) {
    EXPECT_LE(node->cache.memory.own(), kMemoryPages / 8);
    node->cache.memory.cap_hosted(kMemoryPages);
    node->stop();
  }
  world.run_for(5ms);
  EXPECT_EQ(sum([](const Node& node) { return node.cache.memory.own(); }), 0);
  world.run_for(4 * kEpoch);
  EXPECT_EQ(reported(&SharedSetReport::hosted), kSetPages);
  read_on(1);
  EXPECT_EQ(disk_part(1s), 0);
}

// It would otherwise take them for victims in transit, and stop evicting.
TEST_F(ColdStart, TheResidentSetKnowsThatASharesPagesStay) {
  start(5, 0);
  Cache& cache = nodes[0]->cache;
  Tenant job(cache.resident, kMemoryPages);
  job.charged = 1;
  const size_t idle = cache.resident.claimed_beside(0);
  read_on(5);
  world.run_for(8 * kEpoch);
  const uint64_t kept = cache.directory.report()[kSet].kept;
  EXPECT_GT(kept, kMemoryPages / 16);
  EXPECT_GE(cache.resident.claimed_beside(0), idle + kept - job.charged);
  for (const auto& node : nodes) node->stop();
  world.run_for(kEpoch);
  EXPECT_EQ(cache.resident.claimed_beside(0), idle);
}

TEST_F(ColdStart, ADrainedNodeDoesNotHostTheShareOfAReaderThatEnds) {
  start(5, 0);
  read_on(5);
  world.run_for(8 * kEpoch);
  EXPECT_GT(reported(&SharedSetReport::kept), 0);
  for (const auto& node : nodes) {
    node->cache.epochs.drain(true);
    node->cache.memory.cap_hosted(kMemoryPages);
  }
  world.run_for(kEpoch);
  for (const auto& node : nodes) node->stop();
  for (int step = 0; step < 100; ++step, world.run_for(100us))
    ASSERT_EQ(reported(&SharedSetReport::hosted), 0);
}

TEST_F(ColdStart, AShareChangesHandsAFewRunsAtATime) {
  start(1, 2);
  read_on(1);
  world.run_for(4 * kEpoch);
  const auto kept = [this] { return reported(&SharedSetReport::kept); };
  const auto largest_step = [&](uint64_t from, uint64_t to) {
    int64_t largest = 0;
    for (int step = 0; step < 100; ++step, world.run_for(100us)) {
      largest =
          std::max(largest, std::abs(static_cast<int64_t>(std::exchange(from, kept()) - kept())));
    }
    EXPECT_EQ(from, to);
    return largest;
  };
  nodes[1]->open();
  EXPECT_LE(largest_step(0, kMemoryPages / 8), 4 * kRunPages);
  nodes[1]->stop();
  EXPECT_LE(largest_step(kMemoryPages / 8, 0), 4 * kRunPages);
  EXPECT_EQ(held(), kSetPages);
  EXPECT_EQ(disk_part(1s), 0);
}

TEST_F(ColdStart, ALoneReaderWithNoIdleMemoryReadsOnlyWhatItMisses) {
  start(5, 0);
  read_on(1);
  world.run_for(2s);
  EXPECT_GT(tally.faults, 200);
  EXPECT_LE(pages_read(), tally.faults + 1);
  EXPECT_EQ(held(), 0);
}

TEST_F(ColdStart, AFewFaultsLoadLittle) {
  start(1, 4);
  nodes[0]->open();
  nodes[0]->fetch(5000, Urgency::fault, [] {});
  world.run_for(1s);
  EXPECT_GE(held(), kRunPages);
  EXPECT_LT(pages_read(), kSetPages / 10);
}

TEST_F(ColdStart, PagesThatNoSealVouchesForAreNeverShared) {
  start(1, 4);
  read_on(1);
  world.run_for(2ms);
  nodes[0]->vouched = false;
  EXPECT_EQ(disk_part(1s), 1);
  EXPECT_EQ(held(), 0);
}

TEST_F(ColdStart, ClosingInTheMiddleOfALoadLeavesNoMemoryCharged) {
  start(1, 4);
  for (Duration time = 100us; time < 30ms; time += time / 4) {
    read_on(1);
    world.run_for(time);
    nodes[0]->stop();
    world.run_for(50ms);
    ASSERT_EQ(nodes[0]->cache.memory.own(), 0);
  }
  world.run_for(3 * kEpoch);
  EXPECT_EQ(held(), reported(&SharedSetReport::in_memory));
}

}  // namespace
}  // namespace pagelend::test
