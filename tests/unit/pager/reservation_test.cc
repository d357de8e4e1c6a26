#include "heap/unpaged/reservation.h"

#include <gtest/gtest.h>

#include "core/lender/lender.h"
#include "unit/owner/small_cluster.h"

namespace pagelend::pager {
namespace {

using ReservationTest = test::SmallCluster;

TEST_F(ReservationTest, DoesNotGoOnGrowingOnceItHasBeenGivenUp) {
  placement.lenders.resize(1);
  for (PageIndex index = 0; index < 7000; ++index) {
    evict(index);
    world.run_for(10us);
  }
  test::LenderNode& node = *lenders[0];
  ASSERT_GT(node.memory.hosted(), 6000);
  ResidentSet resident_there(node.host.context(), node.memory);
  Quota quota(node.memory, resident_there, {});
  Reservation reservation(node.host.context().timers, quota, {.revoke = [] {}});
  std::optional<bool> fits;
  node.host.turn([&] {
    reservation.grow(7000, [&](bool result) { fits = result; });
    ASSERT_TRUE(reservation.is_growing());
    reservation.shrink(SIZE_MAX);
  });
  world.run_for(10ms);
  EXPECT_EQ(fits, false);
  EXPECT_EQ(reservation.pages(), 0);
}

}  // namespace
}  // namespace pagelend::pager
