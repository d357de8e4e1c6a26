#include "core/memory/resident_set.h"

#include <gtest/gtest.h>

#include "sim/world/host.h"

namespace pagelend {
namespace {

class ResidentSetTest : public testing::Test, public Residence {
 protected:
  static constexpr size_t kLimit = 1024;

  void add(uint64_t key) {
    memory.force_charge(1);
    set.add(id, key, uses[key], ResidentSet::Arrival::demanded);
    world.run_for(100us);
  }
  void remove(uint64_t key) {
    set.remove(id, key, uses[key]);
    memory.release(1);
  }
  PageUse* use_of(uint64_t key) override {
    ++lookups;
    return key < uses.size() ? &uses[key] : nullptr;
  }
  Runs runs_at(uint64_t /*key*/) override { return runs; }
  Cost cost_of(uint64_t key) override { return is_stored[key] ? Cost::nothing : Cost::write; }
  void evict(std::span<const uint64_t> keys) override {
    for (const uint64_t key : keys) {
      remove(key);
      is_stored[key] = only_reads;
      if (!lends) continue;
      in_transit.push_back(memory.take_frame());
      lends();
    }
    victims.insert(victims.end(), keys.begin(), keys.end());
  }

  struct Outcome {
    size_t misses = 0;
    double pages_a_run = 0;
  };
  /// Of 200,000 accesses, after as many to learn from.
  Outcome access(const std::function<uint64_t()>& next_key) {
    for (int round = 0; round < 2; ++round) {
      victims.clear();
      for (int i = 0; i < 200'000; ++i) {
        if (const uint64_t key = next_key(); uses[key].resident == 0) add(key);
      }
    }
    size_t breaks = 1;
    for (size_t i = 1, start = 0; i < victims.size(); ++i) {
      if (victims[i] == victims[i - 1] + 1 || victims[i] + 1 == victims[i - 1] ||
          victims[i] + 1 == victims[start]) {
        continue;
      }
      start = i;
      ++breaks;
    }
    return {victims.size(), static_cast<double>(victims.size()) / static_cast<double>(breaks)};
  }

  sim::World world{1};
  sim::Host host{world, 0};
  Memory memory{host.context().timers, kLimit, 32};
  ResidentSet set{host.context(), memory};
  ResidentSet::ResidenceId id = set.attach(*this);
  std::vector<PageUse> uses{4 * kLimit};
  std::vector<uint64_t> victims;
  size_t lookups = 0;
  Runs runs = Runs::none;
  bool only_reads = false;
  std::vector<bool> is_stored = std::vector<bool>(uses.size());
  /// If set, a victim keeps a frame, and this is called.
  std::function<void()> lends;
  std::vector<Frame> in_transit;
};

TEST_F(ResidentSetTest, AWaitingChargeIsServedWhateverElseHoldsMemory) {
  memory.force_charge(kLimit / 2);
  for (uint64_t key = 0; key < kLimit / 2 - 16; ++key) add(key);
  bool charged = false;
  memory.charge(kRunPages, [&] { charged = true; });
  EXPECT_TRUE(world.run_until([&] { return charged; }, 200ms));
}

TEST_F(ResidentSetTest, ALargeChargeThatCanNeverFitDoesNotBlockTheOthers) {
  memory.force_charge(memory.usable() - 20);
  int charged = 0;
  memory.charge(kRunPages, [this] { memory.release(kRunPages); });
  memory.charge(1, [&] { ++charged; });
  world.run_for(200ms);
  EXPECT_EQ(charged, 1);
}

TEST_F(ResidentSetTest, WhatIsAdmittedBeyondTheLimitIsExcess) {
  memory.force_charge(memory.usable());
  bool charged = false;
  memory.charge(kRunPages, [&] { charged = true; });
  ASSERT_TRUE(world.run_until([&] { return charged; }, 200ms));
  ASSERT_GT(memory.own(), memory.limit());
  EXPECT_EQ(memory.excess(), kRunPages);
}

TEST_F(ResidentSetTest, TheSearchThroughStaleEntriesLetsOtherEventsIn) {
  constexpr size_t kGone = 200'000;
  uses.resize(kGone + 1);
  is_stored.resize(uses.size());
  for (uint64_t key = 0; key < kGone; ++key) {
    set.add(id, key, uses[key], ResidentSet::Arrival::demanded);
  }
  add(kGone);
  for (uint64_t key = 0; key < kGone; ++key) set.remove(id, key, uses[key]);
  lookups = 0;
  set.shed(1);
  host.context().timers.fire_due();
  EXPECT_LT(lookups, kGone / 10);
  world.run_for(1ms);
  EXPECT_EQ(victims, std::vector<uint64_t>{kGone});
}

TEST_F(ResidentSetTest, FixedPagesTakeTheirOwnRoomAndNoMore) {
  memory.force_charge(kLimit / 4);
  set.add_fixed(kLimit / 4);
  for (uint64_t key = 0; key < 2 * kLimit; ++key) add(key);
  EXPECT_GT(memory.room(), 0);
  EXPECT_LT(memory.room(), kLimit / 64);
}

TEST_F(ResidentSetTest, VictimsInTransitDoNotCallForMore) {
  Timer lender_answers(host.context().timers, [this] { in_transit.clear(); });
  lends = [&] { lender_answers.no_later_than(host.context().now() + 150us); };
  for (uint64_t key = 0; key < 2 * kLimit; ++key) {
    add(key);
    world.run_for(400us);
    ASSERT_TRUE(key < kLimit || memory.room() < kLimit / 64) << key;
  }
}

TEST_F(ResidentSetTest, APageStaysUntilOthersHaveArrivedAfterIt) {
  runs = Runs::of_neighbours;
  Random random(1);
  std::vector<size_t> arrived(uses.size());
  for (size_t arrivals = 0; arrivals < 50 * kLimit; victims.clear()) {
    const uint64_t key = random() % (random() % 8 == 0 ? uses.size() : kLimit * 9 / 10);
    if (uses[key].resident == 1) continue;
    arrived[key] = ++arrivals;
    add(key);
    for (const uint64_t victim : victims) ASSERT_GE(arrivals - arrived[victim], kLimit / 40);
  }
}

/// A heap that has been filled, and is then read evenly.
class FilledHeapTest : public ResidentSetTest {
 protected:
  ptrdiff_t writes_while_reading() {
    constexpr size_t kPages = kLimit * 3 / 2;
    only_reads = true;
    for (uint64_t key = 0; key < kPages; ++key) add(key);
    const auto stored_by_filling = std::ranges::count(is_stored, true);
    victims.clear();
    for (Random random(1); victims.size() < 2 * kLimit;) {
      if (const uint64_t key = random() % kPages; uses[key].resident == 0) add(key);
    }
    return std::ranges::count(is_stored, true) - stored_by_filling;
  }
};

TEST_F(FilledHeapTest, PagesThatNeedNoWriteGoFirstWhileVictimsWaitForTheDisk) {
  while (in_transit.size() < memory.tuning().in_transit * 5 / 8)
    in_transit.push_back(memory.take_frame());
  EXPECT_LT(writes_while_reading(), kLimit * 3 / 4);
}

TEST_F(FilledHeapTest, AnIdleDiskGetsTheOldestPages) {
  EXPECT_GT(writes_while_reading(), kLimit * 3 / 4);
}

TEST_F(ResidentSetTest, DirtyPagesThatAreNotUsedStillMakeRoomForCleanOnesThatAre) {
  only_reads = true;
  for (uint64_t key = 0; key < 2 * kLimit; ++key) add(key);
  victims.clear();
  Random random(1);
  for (int i = 0; i < 200'000; ++i) {
    if (const uint64_t key = random() % (kLimit * 3 / 4); uses[key].resident == 0) add(key);
  }
  EXPECT_LT(victims.size(), 2 * kLimit);
}

TEST_F(ResidentSetTest, VictimsGoInRunsWhereAnyPageIsAsGoodAsAnother) {
  Random random(1);
  const auto uniform = [&] { return random() % (kLimit * 14 / 10); };
  const Outcome single = access(uniform);
  runs = Runs::of_neighbours;
  const Outcome in_runs = access(uniform);
  EXPECT_LT(single.pages_a_run, 1.3);
  EXPECT_GT(in_runs.pages_a_run, 2);
  EXPECT_LT(in_runs.misses, single.misses * 103 / 100);
}

TEST_F(ResidentSetTest, AHotPageDoesNotGoWithItsColdNeighbours) {
  Random random(1);
  const auto every_fourth_is_hot = [&] {
    return random() % 8 == 0 ? random() % (2 * kLimit) : random() % (kLimit / 2) * 4;
  };
  const Outcome single = access(every_fourth_is_hot);
  runs = Runs::of_neighbours;
  EXPECT_LT(access(every_fourth_is_hot).misses, single.misses * 110 / 100);
}

TEST_F(ResidentSetTest, UnmappedPagesLeaveNothingToWadeThrough) {
  for (uint64_t key = 0; key < kLimit / 2; ++key) add(key);
  for (uint64_t round = 0; round < 100'000; ++round) {
    const uint64_t key = 100 + round % 200;
    remove(key);
    uses[key] = {};
    lookups = 0;
    add(key);
    ASSERT_LT(lookups, 100);
  }
  lookups = 0;
  set.shed(kLimit);
  world.run_for(1ms);
  EXPECT_LT(lookups, 20 * victims.size());
  ASSERT_EQ(victims.size(), kLimit / 2);
  EXPECT_EQ(victims.front(), 0);
}

}  // namespace
}  // namespace pagelend
