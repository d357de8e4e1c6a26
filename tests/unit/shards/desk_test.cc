// What a shard and the loop share, used from two threads.

#include <gtest/gtest.h>

#include <thread>

#include "heap/shards/shard.h"

namespace pagelend::pager {
namespace {

constexpr size_t kRounds = 20000;

TEST(ShardRingTest, ShowsItemsOnlyOncePublishedAndRefusesWhenFull) {
  Ring<int, 2> ring;
  std::vector<int> seen;
  const auto note = [&](int item) { seen.push_back(item); };
  EXPECT_TRUE(ring.push(1) && ring.push(2));
  EXPECT_FALSE(ring.push(3));
  EXPECT_EQ(ring.drain(note), 0);
  ring.publish();
  EXPECT_EQ(ring.drain(note, 1), 1);
  EXPECT_EQ(ring.room(), 1);
  EXPECT_EQ(ring.drain(note), 1);
  EXPECT_EQ(seen, (std::vector{1, 2}));
}

TEST(ShardRingTest, CarriesEveryItemInOrder) {
  Ring<size_t, 256> ring;
  const std::jthread writer([&] {
    for (size_t next = 0; next < kRounds; std::this_thread::yield()) {
      while (next < kRounds && ring.push(next)) ++next;
      ring.publish();
    }
  });
  for (size_t next = 0; next < kRounds; std::this_thread::yield())
    ring.drain([&](size_t item) { EXPECT_EQ(item, next++); });
}

TEST(CreditTest, EachPageIsTakenOrRecalledOnce) {
  Credit credit;
  size_t taken = 0;
  size_t recalled = 0;
  uint64_t place = 0;
  {
    const std::jthread shard([&](const std::stop_token& stop) {
      for (place = credit.queue(); !stop.stop_requested(); std::this_thread::yield()) {
        for (; credit.is_served(place); place = credit.queue()) ++taken;
      }
    });
    for (size_t round = 0; round < kRounds; ++round) {
      credit.add(8);
      if (round % 16 == 0) recalled += credit.recall();
    }
  }
  taken += credit.is_served(place) ? 1 : 0;
  EXPECT_EQ(taken + recalled + credit.recall(), 8 * kRounds);
  EXPECT_FALSE(credit.is_served(credit.queue()));
}

TEST(RestTest, AnIdleShardRestsAtOnceAndAWorkingOneAfterItsStep) {
  Rest rest;
  EXPECT_TRUE(rest.ask());
  EXPECT_FALSE(rest.begin());
  rest.resume();
  ASSERT_TRUE(rest.begin());
  EXPECT_FALSE(rest.ask());
  EXPECT_TRUE(rest.end());
  EXPECT_TRUE(rest.ask());
}

TEST(RestTest, TheLoopAndTheShardNeverWorkAtOnce) {
  Rest rest;
  size_t unguarded = 0;
  size_t steps = 0;
  constexpr size_t kChanges = 500;
  {
    const std::jthread shard([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::yield()) {
        if (!rest.begin()) continue;
        ++unguarded, ++steps;
        std::ignore = rest.end();
      }
    });
    for (size_t change = 0; change < kChanges; ++change) {
      while (!rest.ask()) std::this_thread::yield();
      ++unguarded;
      rest.resume();
    }
  }
  EXPECT_EQ(unguarded, steps + kChanges);
}

}  // namespace
}  // namespace pagelend::pager
