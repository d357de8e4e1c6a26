#include "core/epochs/planning.h"

#include <gtest/gtest.h>

#include <map>

#include "core/base/router.h"

namespace pagelend {
namespace {

constexpr Duration kEpoch = 500ms;

PackedAges ages(std::initializer_list<std::pair<Age, uint64_t>> counts) {
  AgeHistogram histogram;
  for (const auto& [age, pages] : counts) histogram.pages.at(age) = pages;
  return PackedAges::of(histogram);
}

TEST(Amount, IsExactWhenSmallAndCloseWhenLarge) {
  EXPECT_EQ(Amount(2047).pages(), 2047);
  for (uint64_t pages = 2048; pages < uint64_t{1} << 41U; pages = pages * 3 + 1) {
    EXPECT_LE(Amount(pages).pages(), pages);
    EXPECT_GE(Amount(pages).pages(), pages - pages / 1024);
  }
}

TEST(Cutoff, DisplacesNothingWhileMemoryIsFree) {
  const Summary cluster{.free = 500, .held = ages({{40, 9000}}), .demand = ages({{20, 5000}})};
  EXPECT_EQ(choose_cutoff(cluster, kEpoch), kAgeBuckets);
}

TEST(Cutoff, GivesUpTheOldestPagesThatDemandNeeds) {
  const Summary cluster{.held = ages({{25, 5000}, {30, 2000}, {40, 1000}}),
                        .demand = ages({{20, 2500}, {35, 900}})};
  EXPECT_EQ(choose_cutoff(cluster, kEpoch), 30);
}

TEST(Cutoff, SparesPagesThatAreYoungerThanAnEpoch) {
  const Summary cluster{.held = ages({{age_of(kEpoch / 2), 5000}}), .demand = ages({{5, 90000}})};
  EXPECT_GT(start_of(choose_cutoff(cluster, kEpoch)), kEpoch);
}

TEST(Cutoff, SparesPagesThatAreHardlyOlderThanTheVictims) {
  const Summary cluster{.held = ages({{30, 5000}, {31, 5000}}), .demand = ages({{30, 2000}})};
  EXPECT_GT(choose_cutoff(cluster, kEpoch), 31);
}

TEST(Resample, KeepsEachLendersExpectedMass) {
  std::vector<Pick> picks;
  for (uint32_t lender = 1; lender <= 100; ++lender) {
    const Amount weight(lender == 7 ? 100'000 : 10 * lender);
    picks.push_back({{{lender}, weight}, weight});
  }
  constexpr int kPhases = 2000;
  std::map<Address, double> mean;
  for (int phase = 0; phase < kPhases; ++phase) {
    const std::vector<Pick> sample = resample(picks, 24, (phase + 0.5) / kPhases);
    ASSERT_EQ(sample.size(), 24);
    for (const Pick& pick : sample) {
      mean[pick.weight.lender] += static_cast<double>(pick.mass.pages()) / kPhases;
    }
  }
  for (const Pick& pick : picks) {
    EXPECT_NEAR(mean[pick.weight.lender], static_cast<double>(pick.mass.pages()), 3);
  }
}

TEST(Messages, FitTheirLimitWhenFull) {
  Report report;
  report.weights.resize(Report::kMaxWeights);
  report.present.resize(Report::kMaxPresent);
  report.silent.resize(Report::kMaxSilent);
  report.absent.resize(Report::kMaxAbsent);
  EXPECT_LE(encoded_size(report), kMaxHeaderBytes);
  report.silent.resize(Report::kMaxSilent / 3 * 2);
  for (uint32_t each = 0; each < 100; ++each)
    report.summary += {.starved = {{.rank = each}},
                       .users = {{.user = each, .settled = each, .wanted = 1, .least_wanted = 1}}};
  Plan plan;
  plan.user_limits = choose_limits(report.summary.users, 0);
  EXPECT_GE(plan.user_limits.size(), 16);
  plan.sample.resize(Plan::kMaxPicks);
  RosterPart part;
  part.slice.members.resize(kMembersInPart);
  part.slice.doubted.resize(kMembersInPart);
  Join join;
  join.members.resize(Join::kMaxMembers);
  EXPECT_LE(encoded_size(report), kMaxHeaderBytes);
  EXPECT_LE(encoded_size(plan) + RosterNews::kMaxBytes, kMaxHeaderBytes);
  EXPECT_LE(encoded_size(part), kMaxHeaderBytes);
  EXPECT_LE(encoded_size(join), kMaxHeaderBytes);
}

}  // namespace
}  // namespace pagelend
