#include "heap/paging/late_releases.h"

#include <gmock/gmock.h>

#include <numeric>

namespace pagelend::pager {
namespace {

using Slot = LateReleases::Slot;

struct LateReleasesTest : testing::Test {
  void pass(Duration time) {
    timers.set_time(timers.now() + time);
    timers.fire_due();
  }
  void add(size_t slots) {
    for (; slots > 0; --slots) late.add(next++);
  }

  static constexpr size_t kMost = 10'000;
  Timers timers;
  Slot next = 0;
  std::vector<Slot> released;
  LateReleases late{timers, kMost, [this](Slot slot) { released.push_back(slot); }};
};

TEST_F(LateReleasesTest, WaitsWhileSlotsComeAndThenReleasesEachOnceInShortSteps) {
  for (int slice = 0; slice < 50; ++slice, pass(500us)) add(100);
  EXPECT_THAT(released, testing::IsEmpty());
  for (int turn = 0; turn < 100; ++turn) {
    const size_t before = released.size();
    pass(500us);
    EXPECT_LE(released.size() - before, 256);
  }
  std::vector<Slot> all(next);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_EQ(released, all);
}

TEST_F(LateReleasesTest, NoMoreThanTheMostWait) {
  for (int slice = 0; slice < 50; ++slice, pass(500us)) {
    add(1000);
    EXPECT_LE(next - released.size(), kMost);
  }
}

}  // namespace
}  // namespace pagelend::pager
