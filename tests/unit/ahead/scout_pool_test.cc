#include "ahead/scout_pool.h"

#include <gtest/gtest.h>

#include <list>

#include "sim/world/host.h"

namespace pagelend::ahead {
namespace {

class ScoutPoolTest : public testing::Test {
 protected:
  ScoutPoolTest() { PL_CHECK(memory_.try_charge(memory_.usable())); }

  void make_room() {
    memory_.release(200);
    world_.run_for(1ms);
  }

  sim::World world_{1, kPageBytes};
  sim::Host host_{world_, 0};
  Memory memory_{host_.context().timers, 8192, kPageBytes};
  ResidentSet resident_{host_.context(), memory_};
  EventLoop loop_;
  ScoutPool pool_{loop_, memory_, resident_};
};

TEST_F(ScoutPoolTest, AScoutWaitsForRoomOnAFullNode) {
  const ScoutPool::Seat seat(pool_);
  EXPECT_FALSE(seat.ready());
  EXPECT_EQ(memory_.own(), memory_.usable());
  make_room();
  EXPECT_TRUE(seat.ready());
  EXPECT_EQ(memory_.room(), 200 - seat.charged_bytes() / kPageBytes);
}

TEST_F(ScoutPoolTest, ASeatThatIsGivenUpWhileItWaitsLeavesNoCharge) {
  {
    const ScoutPool::Seat seat(pool_);
  }
  make_room();
  EXPECT_EQ(memory_.room(), 200);
}

TEST_F(ScoutPoolTest, ARunnersCodeIsChargedAtItsLargest) {
  std::optional<ScoutPool::Seat> seat(pool_);
  make_room();
  const size_t room = memory_.room();
  for (const size_t pages : {10, 30, 20}) seat->pay_for_code(pages * kPageBytes);
  world_.run_for(1ms);
  EXPECT_EQ(memory_.room(), room - 30);

  seat->pay_for_code(180 * kPageBytes);
  seat.reset();
  world_.run_for(1ms);
  EXPECT_EQ(memory_.room(), 200);
}

TEST_F(ScoutPoolTest, ScoutsOfALargeNodeMayAskForMore) {
  Memory large(host_.context().timers, size_t{1} << 17U, kPageBytes);
  ResidentSet resident(host_.context(), large);
  ScoutPool large_pool(loop_, large, resident);
  std::list<ScoutPool::Seat> seats;
  for (int i = 0; i < 8; ++i) {
    seats.emplace_back(pool_);
    seats.emplace_back(large_pool);
  }
  EXPECT_EQ(pool_.allowance().window, 8);
  EXPECT_EQ(pool_.allowance().depth, 32);
  EXPECT_EQ(large_pool.allowance().window, 48);
  EXPECT_EQ(large_pool.allowance().depth, 256);
}

}  // namespace
}  // namespace pagelend::ahead
