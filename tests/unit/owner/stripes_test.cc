#include "core/replicas/stripes.h"

#include "core/replicas/replicator.h"
#include "small_cluster.h"

namespace pagelend::test {
namespace {

/// Four pages of silent lenders.
class OneStripe : public SmallCluster {
 protected:
  OneStripe() {
    stripes.settled = [] {};
    for (uint8_t rack = 0; rack < 4; ++rack)
      stripes.add(lenders[0]->host.peer(), rack, key(rack), page(rack), 100);
    EXPECT_EQ(pages.size(), 1);
  }
  static Stripes::Key key(uint8_t rack) { return {{1, rack}, 0}; }
  std::vector<std::byte> page(uint8_t rack) const {
    return {memory.hosted_page_bytes(), std::byte{1} << rack};
  }

  HostedPages pages{host.context().timers, memory, HostedPages::Kind::replicas};
  Stripes stripes{host.context(), pages};
};

TEST_F(OneStripe, ServesAgainAfterAPausedLenderHasTakenOutThePageThatWasWanted) {
  stripes.rebuild(key(2));
  ASSERT_TRUE(stripes.is_rebuilding(key(2)));
  stripes.take_out(key(2), page(2));
  world.run_for(1s);
  EXPECT_FALSE(stripes.is_rebuilding(key(1)));

  stripes.rebuild(key(1));
  stripes.take_out(key(0), page(0));
  stripes.take_out(key(3), page(3));
  ASSERT_TRUE(pages.contains(key(1)));
  std::vector<std::byte> rebuilt;
  pages.copy(key(1), rebuilt);
  EXPECT_EQ(rebuilt, page(1));
}

/// Six lenders, which keep stripes of each other's pages.
class Striped : public SmallCluster {
 protected:
  static constexpr PageIndex kLent = 24'000;
  struct HalfFull : InTurn {
    double free_part() const override { return 0.5; }
  };

  Striped() {
    for (sim::NodeIndex node = 4; node <= 6; ++node) {
      lenders.push_back(std::make_unique<LenderNode>(world, node));
      placement.lenders.push_back(lenders.back()->host.peer());
    }
    for (const auto& node : lenders) {
      HalfFull& others = mirrors.emplace_back();
      others.lenders = placement.lenders;
      std::erase(others.lenders, node->host.peer());
      replicators.emplace_back(node->host.context(), node->lender, node->borrowing.links, others);
    }
    for (PageIndex index = 0; index < kLent; ++index, world.run_for(10us)) evict(index);
    world.run_for(10s);
  }
  /// Kills a lender, and gives the disk reads for the pages at even places.
  uint64_t reads_after_a_death() {
    replicators.pop_back();
    lenders.pop_back();
    for (PageIndex index = 0; index < kLent; index += 2) read(index);
    return owner.counters().fetched_disk;
  }

  std::deque<HalfFull> mirrors;
  std::deque<Replicator> replicators;
};

TEST_F(Striped, ALendersDeathIsHidden) { EXPECT_LT(reads_after_a_death(), kLent / 100); }

// tests/system/core/test_simulated_gaps.py runs it, and expects it to fail.
TEST_F(Striped, DISABLED_ALendersDeathIsHiddenAfterASweepOfDuplicates) {
  for (PageIndex index = 1; index < kLent; index += 2) set->at_home(index);
  placement.is_scarce = true;
  ASSERT_TRUE(world.run_until([&] { return hosted() == kLent / 2; }, 1min));
  placement.is_scarce = false;
  world.run_for(20ms);
  EXPECT_LT(reads_after_a_death(), kLent / 100) << "pages with second copies came from disk";
}

}  // namespace
}  // namespace pagelend::test
