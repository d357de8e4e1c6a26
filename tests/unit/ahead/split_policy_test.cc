#include "ahead/split_policy.h"

#include <gmock/gmock.h>

namespace pagelend::ahead {
namespace {

using testing::ElementsAre;

struct FakeJob : JobPages, JobLines {
  std::optional<uint64_t> evicted(uint64_t address) override { return address; }
  void prefetch(uint64_t /*address*/, Urgency /*urgency*/, bool /*writable*/,
                Arrived /*arrived*/) override {}
  bool expect_use(uint64_t /*address*/, bool /*write*/) override { return true; }
  void wake(uint64_t address) override { woken.push_back(address); }
  void foresee(std::span<const uint64_t> hints) override {
    for (const uint64_t hint : hints) pages.push_back(hint - hint % kSmallPageBytes);
  }
  size_t want(std::span<const uint64_t> probes) override {
    lines.insert(lines.end(), probes.begin(), probes.end());
    return probes.size();
  }
  bool lacks(uint64_t /*probe*/) override { return true; }
  size_t capacity() const override { return 1024; }

  std::vector<uint64_t> woken;
  std::vector<uint64_t> pages;
  std::vector<uint64_t> lines;
};

class SplitPolicyTest : public testing::Test {
 protected:
  void pass(Duration time) {
    timers_.set_time(timers_.now() + time);
    timers_.fire_due();
  }

  /// A miss takes the thread `without_`, or `with` during a run. Returns the share of misses in
  /// runs.
  double play(int misses, Duration with, Duration busy, double load = 0) {
    int in_runs = 0;
    for (int miss = 1; miss <= misses; ++miss) {
      if (policy_->may_start()) policy_->starts(miss);
      if (policy_->is_running()) {
        ++in_runs;
        pass(with);
        policy_->reported({.busy_ns = as_nanoseconds(busy), .followed = 1, .sites = {7}},
                          std::array{Sighting{.address = 1, .missing = 1}}, load);
        if (miss % 100 == 0) policy_->stalled({.under_way = true}, 0);
      } else {
        pass(without_);
        policy_->stalled({}, 0);
      }
    }
    return 1.0 * in_runs / misses;
  }

  Duration without_ = 200us;
  Timers timers_;
  FakeJob job_;
  std::vector<Duration> holds_;
  Commons commons_{.lines = {.sink = &job_},
                   .held = [this](Duration wait) { holds_.push_back(wait); }};
  Counters counters_;
  std::optional<SplitPolicy> policy_{std::in_place, timers_, job_, commons_, counters_, 1};
};

TEST_F(SplitPolicyTest, AsksForLinesAndPagesApart) {
  ASSERT_TRUE(policy_->starts(1));
  policy_->reported({}, std::array<Sighting, 2>{{{0x5100, 1, 0, 1}, {0x9100, 1}}}, 0);
  EXPECT_THAT(job_.lines, ElementsAre(0x5100));
  EXPECT_THAT(job_.pages, ElementsAre(0x9000));
}

TEST_F(SplitPolicyTest, ASilentScoutHoldsItsThreadBrieflyAndThatIsAWait) {
  ASSERT_TRUE(policy_->starts(0x5000));
  pass(4ms);
  EXPECT_THAT(job_.woken, ElementsAre(0x5000));
  EXPECT_THAT(holds_, ElementsAre(4ms));
}

TEST_F(SplitPolicyTest, KeepsRunsThatSaveTimeEvenIfTheScoutWorksLong) {
  EXPECT_GT(play(100'000, 130us, 130us), 0.97);
  EXPECT_EQ(commons_.account.sites()[0], 7);
}

TEST_F(SplitPolicyTest, OnlyTriesRunsThatSlowTheThreadUntilTheyPay) {
  EXPECT_LT(play(200'000, 400us, 10us), 0.04);
  EXPECT_GT(play(200'000, 20us, 10us), 0.7);
}

TEST_F(SplitPolicyTest, GivesUpASmallGainWhenNoCoreIsIdle) {
  EXPECT_GT(play(200'000, 160us, 160us, 0.5), 0.97);
  EXPECT_LT(play(400'000, 160us, 160us, 1), 0.2);
}

TEST_F(SplitPolicyTest, StartsNoRunWhileOthersSpareNearlyAllStalls) {
  for (int stall = 0; stall < 1000; ++stall) policy_->stalled({}, 50);
  EXPECT_FALSE(policy_->may_start());
  for (int stall = 0; stall < 1000; ++stall) policy_->stalled({}, 0);
  EXPECT_TRUE(policy_->may_start());
}

TEST_F(SplitPolicyTest, NoticesThatOtherRunsHaveBecomeQuicker) {
  EXPECT_GT(play(20'000, 60us, 10us), 0.9);
  without_ = 20us;
  EXPECT_LT(play(400'000, 60us, 10us), 0.3);
}

TEST_F(SplitPolicyTest, ForgivesAFewSurveysThatFailAndAgainAfterAGoodRun) {
  const auto fail_while_allowed = [this] {
    int surveys = 0;
    for (; policy_->may_start() && policy_->starts(++surveys);)
      policy_->reported({.ended = 1, .busy_ns = 1'000'000'000}, {}, 1);
    return surveys;
  };
  commons_.lines.scouts = 4;
  for (int stall = 0; stall < 256; ++stall) policy_->stalled({}, 0);
  EXPECT_EQ(fail_while_allowed(), 25);
  play(100'000, 20us, 10us);
  policy_->end();
  while (!policy_->may_start()) policy_->stalled({}, 0);
  EXPECT_EQ(fail_while_allowed(), 25);
}

TEST_F(SplitPolicyTest, NewThreadsGetNoNewTrials) {
  double share = 0;
  for (int thread = 0; thread < 400; ++thread) {
    policy_.emplace(timers_, job_, commons_, counters_, thread);
    share += play(500, 400us, 10us) / 400;
  }
  EXPECT_LT(share, 0.04);
}

}  // namespace
}  // namespace pagelend::ahead
