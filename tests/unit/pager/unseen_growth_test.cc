// What a raw mremap adds to a mapping has no area, so a move that lands there looks harmless.

#include <gtest/gtest.h>

#include "heap/paging/changes.h"
#include "heap/paging/fork_order.h"
#include "heap/paging/space_reaper.h"
#include "sim/paging/fake_memory.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

constexpr Range block(size_t number) {
  constexpr uintptr_t kStart = sim::FakeProcess::kDoorbell.end;
  return {kStart + number * kPageBytes, kStart + (number + 1) * kPageBytes};
}

/// The area at block 0 moves to block 5, of which the node knows nothing.
struct UnseenGrowthTest : testing::Test, LiveJob, Changes::Listener {
  UnseenGrowthTest() { space->map({.range = block(0)}); }

  void kernel_has(Range range) {
    process.map(range);
    memory.watch(range);
  }
  void hear_of_the_move_and_then_an_unmap() {
    changes.add(Changes::Moved{block(0), block(5).start});
    changes.add(Changes::Unmapped{block(5)});
    changes.apply();
  }
  bool has_area() const { return space->areas().find(block(5).start) != nullptr; }

  void vacating(Range /*range*/) override {}
  void carry_out(const Call& /*call*/) override {}
  bool has_one_thread() override { return threads == 1; }
  void applied() override {}

  size_t threads = 2;
  sim::World world{1};
  sim::Host host{world, 0};
  sim::Verdict verdict{world};
  size_t frames = 0;
  sim::FakeProcess process{world, verdict, {}, 32, frames};
  sim::FakeMemory memory{host, verdict, process, {}, 0};
  SpaceReaper reaper{node.slicer, [] {}};
  SpaceReaper::Space space = reaper.share(job.make_space(node), {});
  Loader loader{timers, job.quota, job.status, *space, memory};
  Evictor evictor{job.quota, job.status, *space, [] {}};
  Changes changes{node.slicer, job.status, *space, memory, loader, evictor, *this};
};

TEST_F(UnseenGrowthTest, TheLateEndOfAnotherMoveLeavesWhatHasMovedIn) {
  kernel_has(block(5));
  changes.add(Changes::Moved{block(5), block(9).start});
  hear_of_the_move_and_then_an_unmap();
  EXPECT_EQ(failure, "");
  EXPECT_TRUE(has_area());
}

TEST_F(UnseenGrowthTest, AnUnmapThatHasLeftTheMemoryWatchedEndsTheJob) {
  kernel_has(block(5));
  hear_of_the_move_and_then_an_unmap();
  EXPECT_NE(failure, "");
  EXPECT_TRUE(loader.paused());
}

TEST_F(UnseenGrowthTest, AnUnmapInItsTurnIsApplied) {
  hear_of_the_move_and_then_an_unmap();
  EXPECT_EQ(failure, "");
  EXPECT_FALSE(has_area());
}

TEST_F(UnseenGrowthTest, ASingleThreadMayShrinkAndGrowAgain) {
  threads = 1;
  kernel_has({block(4).start, block(5).end});
  hear_of_the_move_and_then_an_unmap();
  EXPECT_EQ(failure, "");
  EXPECT_FALSE(has_area());
}

TEST(ForkOrder, AnUnmapThatWasAnnouncedAfterAForkCameAfterIt) {
  ForkOrder order;
  order.forked();
  order.announce(block(1));
  order.forked();
  order.changed({.kind = KernelMessage::Kind::unmap, .range = block(1)});
  order.changed({.kind = KernelMessage::Kind::unmap, .range = block(2)});
  EXPECT_EQ(order.take_doubts()->perhaps_unmapped, std::vector{DoubtedRange{block(2)}});
  EXPECT_EQ(order.take_doubts()->perhaps_unmapped,
            (std::vector<DoubtedRange>{{block(1)}, {block(2)}}));
}

TEST(ForkOrder, AnUnmapThatFollowsAForkMayHaveComeFirst) {
  ForkOrder order;
  order.announce(block(1));
  order.forked();
  order.changed({.kind = KernelMessage::Kind::unmap, .range = block(1)});
  order.calm();
  order.changed({.kind = KernelMessage::Kind::unmap, .range = block(2)});
  EXPECT_EQ(order.take_doubts()->perhaps_unmapped, std::vector{DoubtedRange{block(1)}});
}

}  // namespace

}  // namespace pagelend::pager
