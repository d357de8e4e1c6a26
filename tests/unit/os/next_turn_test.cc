#include <gtest/gtest.h>

#include "core/base/timers.h"

namespace pagelend {
namespace {

TEST(Timer, WorkThatYieldsWaitsForTheNextTurnAlthoughItWokeItself) {
  Timers timers;
  int slices = 0;
  Timer work(timers, [&] {
    if (++slices == 3) return;
    work.soon();
    work.next_turn();
  });
  work.soon();
  timers.fire_due();
  EXPECT_EQ(slices, 1);
  timers.set_time(timers.next_deadline());
  timers.fire_due();
  EXPECT_EQ(slices, 2);
}

}  // namespace
}  // namespace pagelend
