#include "ahead/payoff.h"

#include <gtest/gtest.h>

namespace pagelend::ahead {
namespace {

// Its runs find nothing until it has made ten in a row, and then two pages each.
TEST(PayoffTest, AScoutThatMustWarmUpRecoversFromABadStart) {
  Payoff payoff(1);
  payoff.worked(30ms, 0ms);
  Time now = Time() + 1h;
  int in_a_row = 0;
  int runs = 0;
  for (int stall = 0; stall < 20'000; ++stall) {
    payoff.missed(now += 300us);
    payoff.stalled();
    in_a_row = payoff.affordable() ? in_a_row + 1 : 0;
    if (in_a_row == 0) continue;
    ++runs;
    payoff.started_run();
    payoff.worked(300us, 0us);
    for (int find = 0; find < 2 && in_a_row > 10; ++find) payoff.guess_arrived();
  }
  EXPECT_GT(runs, 10'000);
}

// Its trials fail while others have its core. Then the core is idle, and each miss takes 2.4 ms.
TEST(PayoffTest, AScoutThatHadNoCoreIsSoonTriedAgainOnASlowNetwork) {
  constexpr Duration kWait = 2400us;
  Payoff payoff(1);
  payoff.set_load(1);
  for (int trial = 0; trial < 4; ++trial) {
    payoff.renew_trial();
    payoff.worked(10ms, 30ms);
  }
  payoff.set_load(0.1);
  Time now = Time() + 1h;
  for (int stall = 0; stall < 1000; ++stall) {
    payoff.missed(now += kWait);
    payoff.stalled(kWait);
  }
  EXPECT_TRUE(payoff.affordable());
}

}  // namespace
}  // namespace pagelend::ahead
