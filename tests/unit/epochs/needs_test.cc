#include "core/epochs/needs.h"

#include <gtest/gtest.h>

namespace pagelend {
namespace {

constexpr Duration kEpoch = 2s;
constexpr Age kOldest = kAgeBuckets - 1;
/// What a job of 90 GB lacks on a node of 64.
constexpr uint64_t kLent = 4'500'000;

/// The reports of a cluster, added up.
struct Reports {
  /// Jobs that read their lent pages uniformly, whose ages are then spread exponentially.
  void add_running(uint64_t pages, double fetches_a_second) {
    const double mean = static_cast<double>(pages) / fetches_a_second;
    const auto beyond = [&](Age age) {
      return age > kOldest ? 0 : std::exp(-1.0 * start_of(age) / 1s / mean);
    };
    for (Age age = 0; age < kAgeBuckets; ++age) {
      const double share = beyond(age) - beyond(age + 1);
      held.pages.at(age) += static_cast<uint64_t>(share * static_cast<double>(pages));
      fetched.pages.at(age) += static_cast<uint64_t>(share * fetches_a_second * 3600);
    }
  }
  /// Gives the need's age.
  Age add_starved(uint64_t holes, int64_t misses_a_second) {
    const Age age =
        age_of(Duration(1s) * static_cast<int64_t>(holes / kRunPages) / misses_a_second);
    needs.pages.at(age) += holes;
    return age;
  }
  Relief relief(uint64_t free = 0) const {
    return choose_relief(held, fetched, needs, free, kEpoch);
  }

  AgeHistogram held;
  AgeHistogram fetched;
  AgeHistogram needs;
};

TEST(Relief, LargeJobsThatRunWellKeepTheirPagesHoweverOld) {
  Reports cluster;
  cluster.add_running(400 * kLent, 400 * 2000);
  cluster.add_starved(kLent, 500);
  ASSERT_GT(cluster.held.at_least(age_of(1h)), kLent);
  EXPECT_EQ(cluster.relief().stale_from, kAgeBuckets);
  EXPECT_EQ(choose_unused(cluster.held, cluster.fetched, kLent, kEpoch), kAgeBuckets);
}

TEST(Relief, OneSleeperAmongFourHundredLargeJobsGivesWay) {
  Reports cluster;
  cluster.add_running(400 * kLent, 400 * 10'000);
  cluster.held.pages.at(kOldest) += kLent;
  const Age need = cluster.add_starved(kLent, 250);
  const Relief relief = cluster.relief();
  EXPECT_EQ(relief.stale_from, kOldest);
  EXPECT_EQ(relief.served_below, need + 1);
  EXPECT_EQ(relief.exempt_below, need + 1);
}

TEST(Relief, OnlyAsManyOfTheOldestGiveWayAsAreNeeded) {
  Reports cluster;
  cluster.held.pages.at(30) = cluster.held.pages.at(35) = cluster.held.pages.at(40) = 5000;
  cluster.add_starved(8000, 250);
  EXPECT_EQ(cluster.relief().stale_from, 35);
  EXPECT_EQ(cluster.relief(4000).stale_from, 40);
  EXPECT_EQ(cluster.relief(8000).stale_from, kAgeBuckets);
}

TEST(Relief, ALoopKeepsThePagesThatItNeedsNext) {
  Reports cluster;
  for (Age age = 25; age <= 30; ++age) cluster.held.pages.at(age) = 5000;
  cluster.add_starved(5000, 250);
  EXPECT_EQ(cluster.relief().stale_from, 30);
  cluster.fetched.pages.at(30) = uint64_t{1000} * 3600;
  EXPECT_EQ(cluster.relief().stale_from, kAgeBuckets);
}

TEST(Relief, ASlowJobGivesWayToABusyOneAndNotToItsLike) {
  Reports cluster;
  cluster.held.pages.at(35) = 50'000;
  cluster.fetched.pages.at(35) = uint64_t{50} * 3600;
  cluster.add_starved(20'000, 20);
  EXPECT_EQ(cluster.relief().stale_from, kAgeBuckets);
  const Age busy = cluster.add_starved(5000, 250);
  EXPECT_EQ(cluster.relief().stale_from, 35);
  EXPECT_EQ(cluster.relief().served_below, busy + 1);
}

TEST(Relief, JobsStillTakeTurnsWhenTooFewPagesAreStale) {
  Reports cluster;
  cluster.held.pages.at(kOldest) = 5000;
  const Age need = cluster.add_starved(5000, 250);
  cluster.add_starved(5000, 250);
  cluster.add_starved(5000, 250);
  EXPECT_EQ(cluster.relief().served_below, 0);
  EXPECT_EQ(cluster.relief().served_in_turn_below, need + 1);
  EXPECT_LE(cluster.relief().exempt_below, need);
}

TEST(Relief, AFewStrayPagesStartNoLoads) {
  Reports cluster;
  cluster.add_running(70'000, 40'000);
  cluster.held.pages.at(35) = 100;
  cluster.add_starved(5000, 2500);
  EXPECT_EQ(cluster.relief().served_in_turn_below, 0);
}

TEST(Relief, NoJobWaitsForOneThatMissesItsHolesFarLessOften) {
  Reports cluster;
  const Age sparse = cluster.add_starved(50'000, 50);
  const Age busy = cluster.add_starved(5000, 250);
  EXPECT_GT(cluster.relief().urgent_below, busy);
  EXPECT_LE(cluster.relief().urgent_below, sparse);
}

TEST(Needs, AJobIsNoMoreUrgentThanItsLikeForHavingMostOfItsPagesLent) {
  Needs needs(Time(0s), kEpoch);
  Need large(&needs, [] { return Need::Pages{.evicted = 32'000, .holes = 1000}; });
  Need small(&needs, [] { return Need::Pages{.evicted = 1000, .holes = 1000}; });
  for (int fetch = 0; fetch < 64'000; ++fetch) large.fetched();
  for (int miss = 0; miss < 2000; ++miss) {
    large.missed();
    small.missed();
  }
  Reports cluster{.needs = needs.report(Time(20s))};
  cluster.add_starved(32'000, 100);
  needs.adopt(cluster.relief());
  EXPECT_FALSE(large.exempt());
  EXPECT_TRUE(small.exempt());
}

TEST(Needs, ABurstOfMissesCountsNoMoreThanTheSetsOtherFetches) {
  Needs needs(Time(0s), kEpoch);
  Need need(&needs, [] { return Need::Pages{.evicted = 320'000, .holes = 100}; });
  for (int fetch = 0; fetch < 20'000; ++fetch) need.fetched();
  for (int miss = 0; miss < 10'000; ++miss) need.missed();
  EXPECT_EQ(needs.report(Time(20s)).pages.at(age_of(10s)), 100);
}

TEST(Needs, ASetIsReportedWhileItMissesAndServedByTheAgeOfItsNeed) {
  Needs needs(Time(0s), kEpoch);
  Need need(&needs, [] { return Need::Pages{.holes = 32'000}; });
  Time now{};
  AgeHistogram report;
  for (int epoch = 0; epoch < 10; ++epoch) {
    for (int miss = 0; miss < 200; ++miss) need.missed();
    report = needs.report(now += kEpoch);
  }
  const Age age = age_of(10s);
  EXPECT_EQ(report.pages.at(age), 32'000);
  needs.adopt({.served_below = age});
  EXPECT_FALSE(need.served());
  needs.adopt({.served_below = Age(age + 1)});
  EXPECT_TRUE(need.served());
  EXPECT_EQ(needs.report(now + 10 * kEpoch).total(), 0);
  EXPECT_FALSE(need.served());
}

TEST(FreeMemory, ExemptsTheNeedsThatItCovers) {
  AgeHistogram needs;
  needs.pages.at(5) = 100;
  needs.pages.at(8) = 1000;
  EXPECT_EQ(choose_relief({}, {}, needs, 200, 1s).exempt_below, 6);
  EXPECT_EQ(choose_relief({}, {}, needs, 99, 1s).exempt_below, 0);
}

}  // namespace
}  // namespace pagelend
