#include <ctime>

#include "unit/owner/small_cluster.h"

namespace pagelend::test {
namespace {

using Fetch = SmallCluster;

TEST_F(Fetch, ALentPageTakesOneRoundTripAndLeavesItsCopy) {
  lend(100);
  EXPECT_EQ(memory.own(), 0);
  const Result result = fetch(42);
  EXPECT_EQ(result.outcome, Outcome::remote);
  EXPECT_EQ(result.content, backing.file().at(42));
  EXPECT_LT(result.wait, 175us);
  EXPECT_FALSE(set->wants_bytes(42));
  EXPECT_EQ(hosted(), 100);
}

TEST_F(Fetch, AStreamAsksOnceForEachRunWhereverItsWindowEnds) {
  constexpr PageIndex kRuns = 64;
  lend(kRuns * kRunPages);
  world.run_for(100ms);
  ASSERT_EQ(hosted(), kRuns * kRunPages);
  std::map<PageIndex, int> messages;
  size_t asked = 0;
  world.network.filter = [&](const sim::Packet& packet) {
    if (const auto fetch = packet.as<FetchPages>()) {
      ++messages[fetch->pages[0].index / kRunPages];
      asked += fetch->pages.size();
    }
    return true;
  };
  for (PageIndex index = 5; index < kRuns * kRunPages; ++index) {
    set->fetch(index, Urgency::ahead, [](const Fetched&) {});
  }
  world.run_for(100ms);
  EXPECT_EQ(owner.counters().fetched_remote, kRuns * kRunPages - 5);
  EXPECT_EQ(asked, kRuns * kRunPages - 5);
  // The window has opened fully by then. A run may also join the message of the one before.
  for (PageIndex run = kRuns / 4; run < kRuns; ++run) EXPECT_LE(messages[run], 1) << run;
}

TEST_F(Fetch, PagesThatNobodyWaitsForShareMessagesAsTheyGetFrequent) {
  constexpr PageIndex kCount = 2048;
  lend(kCount);
  world.run_for(100ms);
  size_t messages = 0;
  world.network.filter = [&](const sim::Packet& packet) {
    messages += packet.as<FetchPages>() ? 1 : 0;
    return true;
  };
  const auto longest_wait = [&](Duration apart, Urgency urgency) {
    Duration longest{};
    size_t served = messages = 0;
    for (PageIndex step = 0; step < kCount; ++step, world.run_for(apart)) {
      set->fetch(step * 797 % kCount, urgency, [&, since = world.now()](const Fetched& page) {
        served += page.outcome == Outcome::remote ? 1 : 0;
        longest = std::max(longest, world.now() - since);
      });
    }
    world.run_for(100ms);
    EXPECT_EQ(served, kCount);
    return longest;
  };
  EXPECT_LT(longest_wait(100us, Urgency::ahead), 175us);
  EXPECT_LT(longest_wait(10us, Urgency::fault), 175us);
  EXPECT_EQ(messages, kCount);
  EXPECT_LT(longest_wait(10us, Urgency::ahead), 600us);
  EXPECT_LT(messages, kCount / 3);
}

TEST_F(Fetch, APageOnItsWayIsServedFromMemory) {
  evict(5);
  EXPECT_EQ(read(5), Outcome::local);
}

TEST_F(Fetch, AnOlderVersionIsNeverAccepted) {
  lend(1);
  // The lender keeps the old version, while the owner is told that it took the new one.
  world.network.filter = [&](const sim::Packet& packet) {
    if (const auto push = packet.as<PushPages>()) {
      world.scheduler.in(100us, [this, ticket = push->ticket] {
        provider()->host.context().router.send(host.peer(), PushedPages{ticket, 100, 1});
      });
    }
    return !packet.as<PushPages>() && !packet.as<ReleasePages>();
  };
  set->forget(0);
  backing.file().set(0, 999);
  lend(1);
  EXPECT_EQ(read(0), Outcome::disk);
  EXPECT_EQ(owner.counters().rejected, 1);
}

TEST_F(Fetch, ForgettingSupersedesFetchesFromLendersAndDisk) {
  lend(1);
  set->on_disk(1, 1);
  std::vector<Outcome> outcomes;
  for (const PageIndex index : {0U, 1U}) {
    set->fetch(index, Urgency::fault,
               [&](const Fetched& page) { outcomes.push_back(page.outcome); });
  }
  world.run_for(50us);
  set->forget(0);
  set->forget(1);
  backing.file().set(1, 999);
  evict(1);
  world.run_for(50ms);
  EXPECT_EQ(outcomes, std::vector(2, Outcome::superseded));
  EXPECT_EQ(read(1), Outcome::remote);
}

TEST_F(Fetch, AWaiterThatForgetsThePageSupersedesTheNext) {
  lend(1);
  set->fetch(0, Urgency::fault, [&](const Fetched&) { set->forget(0); });
  EXPECT_EQ(fetch(0).outcome, Outcome::superseded);
}

TEST_F(Fetch, ADeadLenderCostsTenMillisecondsOnce) {
  lend(2);
  provider().reset();
  const Result first = fetch(0);
  EXPECT_EQ(first.outcome, Outcome::disk);
  EXPECT_EQ(first.content, backing.file().at(0));
  EXPECT_LT(first.before_disk, 10ms);
  EXPECT_EQ(fetch(1).before_disk, 0ms);
}

TEST_F(Fetch, ALenderThatAnswersOnlyProbesCostsTheDeadline) {
  lend(1);
  world.network.filter = [](const sim::Packet& packet) { return !packet.as<FetchedPages>(); };
  const Result result = fetch(0);
  EXPECT_EQ(result.outcome, Outcome::disk);
  EXPECT_LT(result.before_disk, 15ms);
}

TEST_F(Fetch, AReadIsWithdrawnOnceLendersHaveSentAllItsPages) {
  lend(2);
  const Precedence* read = nullptr;
  backing.on_read = [&](auto, const Precedence& precedence) { read = &precedence; };
  provider()->host.pause();
  for (const PageIndex index : {0U, 1U}) set->fetch(index, Urgency::fault, [](auto&) {});
  world.run_for(10ms);
  ASSERT_NE(read, nullptr);
  set->forget(0);
  EXPECT_FALSE(read->withdrawn);
  provider()->host.resume();
  world.run_for(1ms);
  EXPECT_TRUE(read->withdrawn);
}

TEST_F(Fetch, OneLostPacketDoesNotReachTheDisk) {
  lend(1);
  world.network.filter = [lost = false](const sim::Packet&) mutable {
    return std::exchange(lost, true);
  };
  EXPECT_EQ(read(0), Outcome::remote);
  EXPECT_EQ(disk.counters().reads, 0);
}

TEST_F(Fetch, ASlowNetworkDoesNotReachTheDisk) {
  world.network.conditions.one_way = 2ms;
  world.network.conditions.bits_a_second = 400e6;
  lend(1000);
  world.run_for(1s);
  for (PageIndex index = 100; index < 1000; ++index)
    set->fetch(index, Urgency::ahead, [](auto&) {});
  for (PageIndex index = 0; index < 100; ++index) EXPECT_EQ(read(index), Outcome::remote);
  EXPECT_EQ(disk.counters().reads, 0);
}

// Pages that the set has already are still looked at one by one.
TEST_F(Fetch, ALargeFileIsNotPutOnDiskBitByBit) {
  constexpr PageIndex kPages = 1U << 22U;
  std::array<clock_t, 2> least{CLOCKS_PER_SEC * 100, CLOCKS_PER_SEC * 100};
  for (int round = 0; round < 8; ++round) {
    const auto large = owner.open(backing);
    for (clock_t& time : least) {
      const clock_t start = std::clock();
      large->on_disk(0, kPages);
      time = std::min(time, std::clock() - start);
    }
  }
  EXPECT_LT(least[0], least[1] / 2);
}

TEST_F(Fetch, PagesBeingReadAreChargedOnce) {
  set->on_disk(0, 500);
  ASSERT_TRUE(memory.try_charge(500));
  for (PageIndex index = 0; index < 500; ++index) set->fetch(index, Urgency::ahead, [](auto&) {});
  world.run_for(1ms);
  EXPECT_GT(disk.pending(), 0);
  EXPECT_EQ(memory.own(), 500);
  world.run_for(1s);
  EXPECT_EQ(memory.own(), 500);
}

TEST_F(Fetch, AGuessNeverReadsTheDisk) {
  set->on_disk(0, 1);
  EXPECT_EQ(fetch(0, Urgency::guess).outcome, Outcome::skipped);
}

TEST_F(Fetch, AFailedDiskReadIsAnErrorWithoutBytes) {
  set->on_disk(0, 1);
  disk.model.failure = 1;
  const Result result = fetch(0);
  EXPECT_EQ(result.outcome, Outcome::damaged);
  EXPECT_FALSE(result.content);
}

}  // namespace
}  // namespace pagelend::test
