#include "jobs/timeline.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "heap/paging/refaults.h"
#include "os/event_loop.h"

namespace pagelend::pager {
namespace {

constexpr double kGiB = 1U << 30U;

/// A job that has 4 GiB of its 8 resident.
class Forecast : public testing::Test {
 protected:
  void run(int seconds, const Timeline::Phase& each) {
    for (; seconds > 0; --seconds) {
      ++so_far.wall;
      so_far.computed += each.computed;
      so_far.waited += each.waited;
      so_far.refaults = so_far.pages += each.pages;
      so_far.slow_reads += each.slow_reads;
      so_far.depths += each.depths;
      timeline.update();
    }
  }
  double seconds_with(double gigabytes) const {
    for (const auto& point : timeline.forecast()) {
      if (point["memory_bytes"] == gigabytes * kGiB) return point["wall_s"];
    }
    return -1;
  }

  EventLoop loop;
  Timeline::Phase so_far{.touched = 8 * kGiB, .resident = 4 * kGiB};
  Timeline timeline{loop.timers(), [this] { return so_far; }};
};

TEST_F(Forecast, EvenUseGivesAStraightLine) {
  run(100, {.computed = 0.8, .waited = 7.2, .pages = 2000, .depths = 1000});
  EXPECT_NEAR(timeline.lost() / 1.0s, 90, 1);
  EXPECT_NEAR(seconds_with(2), 145, 1);
  EXPECT_NEAR(seconds_with(4), 100, 1);
  EXPECT_NEAR(seconds_with(6), 55, 1);
  EXPECT_NEAR(seconds_with(8), 10, 1);
}

TEST_F(Forecast, HotPagesMakeTheFirstGigabytesCountMost) {
  run(100, {.waited = 1, .pages = 40000, .depths = 10000});
  EXPECT_NEAR(seconds_with(6), 12.5, 1);
}

TEST_F(Forecast, SleepIsNoLoss) {
  run(10, {.waited = 1, .pages = 2000, .depths = 1000});
  run(30, {.pages = 1});
  EXPECT_NEAR(seconds_with(8), 30, 1);
}

TEST_F(Forecast, WhatBindsFollowsTheLastSecondsAndTheReportHasTheLongest) {
  so_far.shortage = Bound::borrow;
  run(1000, {.waited = 1, .slow_reads = 1, .pages = 100});
  EXPECT_EQ(timeline.bound(), Bound::borrow);
  run(10, {.waited = 16, .pages = 20000});
  EXPECT_EQ(timeline.bound(), Bound::waits);
  run(10, {.computed = 1});
  EXPECT_EQ(timeline.bound(), Bound::nothing);
  EXPECT_EQ(timeline.chief_bound(), Bound::borrow);
  run(4000, {.computed = 1});
  EXPECT_EQ(timeline.chief_bound(), Bound::nothing);
}

TEST(Refaults, TellsHowRecentlyThePagesThatComeBackHadLeft) {
  constexpr uint64_t kAbsent = 100'000;
  for (const uint64_t used : {kAbsent, kAbsent / 2}) {
    Refaults refaults;
    for (uint64_t page = kAbsent; page-- > 0;) refaults.left(page);
    std::mt19937_64 random(used);
    for (int step = 0; step < 1'000'000; ++step) {
      const uint64_t page = random() % used;
      refaults.came(page, kAbsent);
      refaults.left(page);
    }
    EXPECT_NEAR(refaults.count(), used == kAbsent ? 875e3 : 750e3, 1e5);
    EXPECT_NEAR(refaults.depths() / refaults.count(), used == kAbsent ? 0.5 : 3.0 / 14, 0.03);
  }
}

}  // namespace
}  // namespace pagelend::pager
