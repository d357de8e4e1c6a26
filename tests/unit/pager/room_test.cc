// What keeps a node within its limit.

#include <fcntl.h>
#include <gtest/gtest.h>

#include "heap/limits/fork_room.h"
#include "heap/linux/proc_maps.h"
#include "heap/paging/space_reaper.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

using fuzz::turn_until;

/// A process that asks to fork, in a job of 256 pages.
struct ForkRoomTest : testing::Test, LiveJob {
  void ask_with(size_t pages) {
    space->residency().on_victim = [](PageRef) {};
    space->map({.range = {kStart, kStart + pages * kPageBytes}});
    for (size_t page = 0; page < pages; ++page) {
      space->residency().adopt(space->page_at(kStart + page * kPageBytes), Page::State::dirty);
    }
    room.make([this] { ready = true; });
  }
  bool forks_within(Duration time) {
    return turn_until(live.loop, [this] { return ready; }, time);
  }

  static constexpr uintptr_t kStart = Chunk::kMaxBytes;
  SpaceReaper reaper{node.slicer, [] {}};
  SpaceReaper::Space space = reaper.share(job.make_space(node), {});
  ForkRoom room{timers, job.quota, node.fork_pages, *space};
  bool ready = false;
};

TEST_F(ForkRoomTest, ALargeProcessThatIsStoppedWaitsAndHoldsNoRoom) {
  ask_with(200);
  ASSERT_FALSE(forks_within(10ms));
  space->residency().park();
  ASSERT_FALSE(forks_within(50ms));
  EXPECT_EQ(node.fork_pages.total(), 0);

  space->residency().unpark();
  space->discard({kStart, kStart + 100 * kPageBytes});
  ASSERT_TRUE(forks_within(5s));
  EXPECT_EQ(node.fork_pages.total(), 100);
  EXPECT_LE(job.quota.peak(), job.quota.limit());
}

TEST_F(ForkRoomTest, ASmallProcessThatIsStoppedGetsItsRoomFromOthers) {
  Charge others = job.quota.try_charge(200);
  ask_with(50);
  space->residency().park();
  ASSERT_FALSE(forks_within(50ms));
  others = {};
  ASSERT_TRUE(forks_within(5s));
  EXPECT_EQ(node.fork_pages.total(), 50);
}

TEST_F(ForkRoomTest, RoomIsMadeForTheChildsTablesToo) {
  for (uintptr_t address = 2 * kStart; space->table_bytes() < 4 * kPageBytes; address += kStart) {
    space->map({.range = {address, address + kStart}});
    (void)space->page_at(address);
  }
  Charge others = job.quota.try_charge(job.quota.limit() - 2 * 100 - 1);
  ask_with(100);
  ASSERT_FALSE(forks_within(50ms));
  others = {};
  ASSERT_TRUE(forks_within(5s));
  EXPECT_GE(node.fork_pages.total(), 100 + space->table_bytes() * 4 / 3 / kPageBytes);
  room.give_way_to_tables();
  EXPECT_EQ(node.fork_pages.total(), 100);
}

TEST_F(ForkRoomTest, AChildThatIsLargerThanItsRoomWaitsForTheRestEvenWithAnAgent) {
  ask_with(100);
  ASSERT_TRUE(forks_within(5s));
  for (size_t page = 100; page < 150; ++page) {
    const uintptr_t address = kStart + page * kPageBytes;
    space->map({.range = {address, address + kPageBytes}});
    space->residency().adopt(space->page_at(address), Page::State::dirty);
  }
  const auto child = reaper.share(job.make_space(node), {});
  child->residency().on_victim = [](PageRef) {};
  child->copy_from(*space, job::kEverywhere);
  auto pause = std::make_shared<int>();
  const std::weak_ptr<int> paused = pause;
  ASSERT_TRUE(room.pass_to(child->residency(), std::move(pause)));
  child->residency().unpark();
  EXPECT_FALSE(turn_until(live.loop, [&] { return paused.expired(); }, 50ms));

  space->discard({kStart, kStart + 100 * kPageBytes});
  ASSERT_TRUE(turn_until(live.loop, [&] { return paused.expired(); }));
  EXPECT_FALSE(child->residency().has_uncharged());
  EXPECT_EQ(job.quota.peak_excess(), 0);
  EXPECT_LE(job.quota.peak(), job.quota.limit());
}

TEST_F(ForkRoomTest, APageThatIsCutInTwoTakesNoJobOverItsCap) {
  space->residency().on_victim = [](PageRef) {};
  space->map({.range = {kStart, kStart + 100 * kPageBytes}});
  for (size_t page = 0; page < 100; ++page) {
    space->residency().adopt(space->page_at(kStart + page * kPageBytes), Page::State::dirty);
  }
  Charge others = job.quota.try_charge(job.quota.limit() - 100);
  const uintptr_t middle = kStart + 50 * kPageBytes + kOsPageBytes;
  space->move({middle, middle + 10 * kPageBytes}, 4 * kStart, [] {});
  ASSERT_EQ(space->residency().size(), 102);
  EXPECT_EQ(job.quota.peak(), job.quota.limit());
  EXPECT_EQ(job.quota.peak_excess(), 0);

  others = {};
  space->discard({kStart, kStart + 10 * kPageBytes});
  EXPECT_EQ(job.quota.held(), space->residency().size());
}

// It cannot evict before it has an agent, and gets none while its fork is held.
TEST_F(ForkRoomTest, AForkIsNotHeldForRoomThatOnlyItsChildCanMake) {
  ask_with(100);
  ASSERT_TRUE(forks_within(5s));
  for (size_t page = 100; page < 300; ++page) {
    const uintptr_t address = kStart + page * kPageBytes;
    space->map({.range = {address, address + kPageBytes}});
    space->residency().adopt(space->page_at(address), Page::State::dirty);
  }
  const auto child = reaper.share(job.make_space(node), {});
  child->copy_from(*space, job::kEverywhere);
  auto pause = std::make_shared<int>();
  const std::weak_ptr<int> paused = pause;
  ASSERT_TRUE(room.pass_to(child->residency(), std::move(pause)));
  space->discard(job::kEverywhere);
  ASSERT_FALSE(paused.expired());
  EXPECT_TRUE(turn_until(live.loop, [&] { return paused.expired(); }, 20s));
  EXPECT_TRUE(child->residency().has_uncharged());
}

}  // namespace
}  // namespace pagelend::pager
