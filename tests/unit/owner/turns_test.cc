#include "small_cluster.h"

namespace pagelend::test {
namespace {

class Turns : public SmallCluster {
 protected:
  /// Runs until 4,000 pages have been dropped. Gives the most in one turn of the loop.
  size_t most_dropped_at_once() {
    const auto& dropped = owner.borrowing().counters.not_placed;
    size_t most = 0;
    size_t before = dropped;
    const auto look = [&] {
      most = std::max(most, dropped - std::exchange(before, dropped));
      return dropped >= 4000;
    };
    EXPECT_TRUE(world.run_until(look, 50ms));
    return most;
  }
};

TEST_F(Turns, PagesThatFindNoLenderAreDroppedInSlices) {
  for (PageIndex index = 0; index < 8000; ++index) evict(index);
  placement.lenders.clear();
  EXPECT_LE(most_dropped_at_once(), 1024);
}

TEST_F(Turns, SoAreThoseOfANodeThatIsCutOff) {
  for (sim::NodeIndex node = 4; node < 40; ++node) {
    lenders.push_back(std::make_unique<LenderNode>(world, node));
    placement.lenders.push_back(lenders.back()->host.peer());
  }
  lend(2000);
  world.network.isolate({0});
  for (PageIndex index = 0; index < 2000; ++index) set->forget(index);
  for (PageIndex index = 0; memory.room() > 0; ++index) evict(index);
  for (int run = 0; run < 16; ++run) memory.charge(kRunPages, [] {});
  EXPECT_LE(most_dropped_at_once(), 1024);
}

TEST_F(Turns, OneLateLenderCostsOnlyThePagesWhoseFramesAreAwaited) {
  const std::vector<Peer> all = std::exchange(placement.lenders, {placement.lenders[0]});
  // On a path of this length it takes 15 ms and more to find a lender silent.
  world.network.conditions.one_way = 1500us;
  lend(64);
  world.network.isolate({1});
  PageIndex end = 64;
  for (; memory.room() > 0; ++end) evict(end);
  world.run_for(1ms);
  placement.lenders = all;
  bool is_charged = false;
  memory.charge(kRunPages, [&] { is_charged = true; });
  EXPECT_TRUE(world.run_until([&] { return is_charged; }, 50ms));
  world.run_for(2s);
  EXPECT_GT(owner.counters().refused, 0);
  EXPECT_LT(owner.counters().not_placed, end / 10);
}

}  // namespace
}  // namespace pagelend::test
