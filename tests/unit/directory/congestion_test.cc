#include "unit/directory/reading_cluster.h"

namespace pagelend::test {
namespace {

class Congestion : public ReadingCluster {
 protected:
  /// The first lenders in turn stop for 20 ms.
  void stutter(size_t lenders, int times) {
    for (int i = 0; i < times; ++i) {
      sim::Host& host = nodes[1 + i % lenders]->host;
      host.pause();
      world.run_for(20ms);
      host.resume();
      world.run_for(10ms);
    }
  }
  /// The longest that a fault waits for its disk read after a lender's death.
  Duration wait_for_dead(size_t lender) {
    tally.longest_before_disk = {};
    nodes[lender].reset();
    world.run_for(1s);
    return tally.longest_before_disk;
  }
  void SetUp() override {
    start(1, 8);
    read_on(1);
    world.run_for(2s);
  }
};

TEST_F(Congestion, ManyLateLendersCostOneReadForEachLateFaultAndDoNotDelayTheDiskAfterADeath) {
  stutter(8, 16);
  const uint64_t before = pages_read();
  const uint64_t late_before = tally.waited_long;
  stutter(8, 200);
  EXPECT_EQ(pages_read() - before, tally.waited_long - late_before);
  EXPECT_LE(pages_read() - before, 200);
  EXPECT_LT(wait_for_dead(1), 15ms);
  world.run_for(3s);
  EXPECT_LT(wait_for_dead(2), 10ms);
}

TEST_F(Congestion, AFewLendersThatStutterDoNotSlowTheNoticeOfADeath) {
  stutter(3, 100);
  EXPECT_LT(wait_for_dead(8), 15ms);
}

}  // namespace
}  // namespace pagelend::test
