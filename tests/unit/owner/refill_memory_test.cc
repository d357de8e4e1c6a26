#include "unit/owner/small_cluster.h"

namespace pagelend::test {
namespace {

using RefillMemory = SmallCluster;

TEST_F(RefillMemory, LaterFaultsDoNotTakeTheMemoryThatALoadWaitsFor) {
  set->on_disk(0, 100'000);
  const size_t ballast = memory.room();
  memory.force_charge(ballast);
  for (PageIndex thread = 0; thread < 16; ++thread) {
    set->fetch(5'000 * thread, Urgency::fault, [](const Fetched& /*page*/) {});
  }
  world.run_for(12ms);
  ASSERT_GE(memory.awaited(), kRunPages);
  bool is_charged = false;
  memory.charge_ahead(1, [&] { is_charged = true; });
  memory.release(1);
  world.run_for(1ms);
  EXPECT_FALSE(is_charged);
  memory.release(ballast - 1);
  world.run_for(1ms);
  ASSERT_TRUE(is_charged);
  memory.release(1);
}

}  // namespace
}  // namespace pagelend::test
