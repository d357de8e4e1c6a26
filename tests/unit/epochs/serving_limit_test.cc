#include "core/lender/serving_limit.h"

#include <gtest/gtest.h>

namespace pagelend {
namespace {

constexpr size_t kPages = 8000;

/// A full lender with two cores. Each hosted page is fetched four times a second.
class ServingLimits : public testing::Test, private ServingLimit::Node {
 protected:
  /// Returns how often the limit looked.
  int run_for(Duration time) {
    int looks = 0;
    for (const Time end = timers_.now() + time; timers_.next_deadline() <= end; ++looks) {
      const Duration passed = timers_.next_deadline() - timers_.now();
      counters_.served += hosted_ * fetches_of_page_ * passed / 1s;
      counters_.accepted += pushes_a_second_ * passed / 1s;
      counters_.released += releases_a_second_ * passed / 1s;
      if (contended_) waited_ += (timers_.next_deadline() - timers_.now()) / 2;
      timers_.set_time(timers_.next_deadline());
      timers_.fire_due();
    }
    return looks;
  }

  size_t hosted_ = kPages;
  size_t fetches_of_page_ = 4;
  size_t pushes_a_second_ = 0;
  size_t releases_a_second_ = 0;
  size_t cores_ = 2;
  bool busy_ = false;
  bool contended_ = false;
  size_t dropped_ = 0;

 private:
  LenderCounters counters() const override { return counters_; }
  size_t hosted() const override { return hosted_; }
  size_t cores() const override { return cores_; }
  bool busy() override { return busy_; }
  Duration waited() const override { return waited_; }
  void limit_hosted(std::optional<size_t> pages, Surplus surplus) override {
    const size_t before = std::exchange(hosted_, pages.value_or(kPages));
    if (surplus == Surplus::drop) dropped_ += before - std::min(before, hosted_);
  }

  LenderCounters counters_;
  Duration waited_{};
  Timers timers_;
  ServingLimit limit_{timers_, *this, kPages};
};

TEST_F(ServingLimits, ANodeWithAnIdleCoreHostsAllThatItCan) {
  run_for(10s);
  EXPECT_EQ(hosted_, kPages);
}

TEST_F(ServingLimits, SoDoesABusyOneWithManyCores) {
  cores_ = 32;
  busy_ = true;
  run_for(10s);
  EXPECT_EQ(hosted_, kPages);
}

TEST_F(ServingLimits, SoDoesABusyOneWhosePagesAreSeldomFetchedAndItHardlyWakes) {
  fetches_of_page_ = 0;
  busy_ = true;
  EXPECT_EQ(run_for(10s), 10);
  EXPECT_EQ(hosted_, kPages);
}

TEST_F(ServingLimits, ABusyNodeServesWithinItsShareOfTheCoresUntilItsWorkEnds) {
  run_for(2s);
  busy_ = true;
  run_for(100ms);
  for (int second = 0; second < 10; ++second) {
    EXPECT_LE(hosted_ * fetches_of_page_, 3000);
    EXPECT_GE(hosted_ * fetches_of_page_, 1500);
    run_for(1s);
  }
  busy_ = false;
  run_for(1s);
  EXPECT_EQ(hosted_, kPages);
}

TEST_F(ServingLimits, ADaemonThatTakesMuchOfAJobsCoreDropsPagesAtOnce) {
  run_for(2s);
  busy_ = contended_ = true;
  run_for(10ms);
  EXPECT_EQ(dropped_, kPages * 7 / 8);
}

TEST_F(ServingLimits, PushesCountOnlyIfTheyReplacePagesThatWereReleased) {
  fetches_of_page_ = 0;
  pushes_a_second_ = 20'000;
  busy_ = contended_ = true;
  run_for(5s);
  EXPECT_EQ(hosted_, kPages);
  releases_a_second_ = 20'000;
  run_for(2s);
  EXPECT_LT(hosted_, kPages / 4);
}

TEST_F(ServingLimits, OneThatTakesLittleOfItGivesThemBack) {
  fetches_of_page_ = 1;
  cores_ = 3;
  busy_ = contended_ = true;
  run_for(2s);
  EXPECT_LE(hosted_, 4600);
  EXPECT_EQ(dropped_, 0);
}

TEST_F(ServingLimits, AMomentWithoutIdleTicksChangesNothingIfNobodyWaits) {
  run_for(2s);
  busy_ = true;
  run_for(30ms);
  EXPECT_EQ(hosted_, kPages);
}

}  // namespace
}  // namespace pagelend
