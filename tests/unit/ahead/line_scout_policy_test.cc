#include "ahead/line_scout_policy.h"

#include <gtest/gtest.h>

namespace pagelend::ahead {
namespace {

constexpr uint64_t kTable = uint64_t{1} << 32U;

struct BlindRuns : testing::Test, JobLines {
  size_t want(std::span<const uint64_t> probes) override { return probes.size(); }
  bool lacks(uint64_t /*probe*/) override { return true; }
  size_t capacity() const override { return size_t{1} << 16U; }

  void stall(int times, uint64_t address, Duration work) {
    for (; times > 0; --times) {
      policy.stalled_at_probe({.address = address, .registers = Registers{}});
      policy.worked(work);
    }
  }

  Lines lines{.sink = this, .loads = {{.start = kTable, .end = 2 * kTable}}};
  LineScoutPolicy policy{lines};
};

TEST_F(BlindRuns, HaveTimeToTranslateButEndIfTheyNameNothing) {
  stall(40, kTable, 500us);
  EXPECT_GT(policy.lead(), 0);
  stall(100, kTable, 500us);
  EXPECT_EQ(policy.lead(), 0);
}

TEST_F(BlindRuns, OutlastABadSpellIfTheyHavePaidWell) {
  for (int each = 0; each < 20; ++each) policy.followed(kMaxProbeLead);
  stall(500, kTable, 100us);
  EXPECT_GT(policy.lead(), 0);
  stall(800, kTable, 100us);
  EXPECT_EQ(policy.lead(), 0);
}

TEST_F(BlindRuns, MakeWayWhereLinesAreMissedOutsideTables) {
  stall(300, kTable / 2, {});
  EXPECT_EQ(policy.lead(), 0);
}

}  // namespace
}  // namespace pagelend::ahead
