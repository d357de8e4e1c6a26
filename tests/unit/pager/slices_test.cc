#include <gtest/gtest.h>

#include "ahead/prefetch/presence_marks.h"
#include "heap/paging/chunk_content.h"
#include "heap/paging/space_reaper.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

using fuzz::turn_until;

constexpr size_t kChunks = 1000;
constexpr Range kHeap{Chunk::kMaxBytes, (kChunks + 1) * Chunk::kMaxBytes};

/// A process with a resident page in each chunk.
struct SlicesTest : testing::Test, LiveJob {
  SlicesTest() {
    space->residency().on_victim = [](PageRef) {};
    space->map({.range = kHeap});
    for (uintptr_t at = kHeap.start; at < kHeap.end; at += Chunk::kMaxBytes) {
      space->residency().adopt(space->page_at(at), Page::State::dirty);
    }
  }
  size_t candidates() const { return cache.resident.size(); }

  bool emptied = false;
  SpaceReaper reaper{node.slicer, [this] { emptied = true; }};
  SpaceReaper::Space space = reaper.share(job.make_space(node), {});
};

TEST_F(SlicesTest, ACopyInSlicesHasEveryPageAndTheSameAreas) {
  const SpaceReaper::Space child = reaper.share(job.make_space(node), {});
  for (Range left = job::kEverywhere; !left.empty();) {
    const Range slice = space->first_slice(left);
    const size_t before = child->residency().size();
    child->copy_from(*space, slice);
    EXPECT_LE(child->residency().size() - before, kSliceChunks);
    left.start = slice.end;
  }
  EXPECT_EQ(child->residency().size(), kChunks);
  EXPECT_EQ(child->areas().size(), 1);
}

class UnreadFile final : public ChunkContent {
 public:
  PageSet& pages() override { std::abort(); }
  uint64_t bytes() const override { return 0; }
  kept::Id record() const override { return 0; }
  std::string name() const override { return {}; }
  std::string damage() const override { return {}; }
  std::unique_ptr<Copy> copy(FilePart /*part*/, std::function<void()> /*done*/) const override {
    return nullptr;
  }
};

TEST_F(SlicesTest, AnUntouchedFileIsMarkedForScoutsInManyTurns) {
  using ahead::Presence;
  constexpr Range kFile{size_t{64} << 30U, size_t{80} << 30U};
  space->map({.range = kFile, .file = std::make_shared<UnreadFile>()});
  const PresenceMarks marks(node.slicer, *space);
  auto* map = static_cast<ahead::PresenceMap*>(
      mmap(nullptr, sizeof(ahead::PresenceMap), PROT_READ, MAP_SHARED, marks.fd(), 0));
  const auto is_marked = [map](uintptr_t address) { return map->at(address) == Presence::absent; };

  ASSERT_TRUE(turn_until(live.loop, [&] { return is_marked(kFile.start); }));
  EXPECT_FALSE(is_marked(kFile.end - 1));
  ASSERT_TRUE(turn_until(live.loop, [&] { return is_marked(kFile.end - 1); }));
  space->unmap(kFile);
  EXPECT_FALSE(is_marked(kFile.start) || is_marked(kFile.end - 1));
  munmap(map, sizeof *map);
}

TEST_F(SlicesTest, AnEndedProcessIsClearedInLaterTurns) {
  space.reset();
  EXPECT_EQ(cache.memory.own(), kChunks);
  ASSERT_TRUE(turn_until(live.loop, [this] { return emptied; }));
  EXPECT_EQ(cache.memory.own(), 0);
  EXPECT_EQ(job.status.touched_pages(), 0);
}

TEST_F(SlicesTest, AnEndedProcessIsNotAskedAboutItsVictims) {
  space->residency().on_victim = [](PageRef) { ADD_FAILURE(); };
  space->residency().needs_push = [](PageRef) {
    ADD_FAILURE();
    return true;
  };
  for (uintptr_t at = kHeap.start; at < kHeap.end; at += Chunk::kMaxBytes) {
    space->page_at(at)->state = Page::State::clean;
  }
  space.reset();
  job.quota.tenant().evict(1);
  EXPECT_EQ(candidates(), kChunks - 1);
}

TEST_F(SlicesTest, ParkingMayTurnRoundHalfWay) {
  space->residency().park();
  EXPECT_EQ(candidates(), kChunks - kSliceChunks);
  space->unmap({kHeap.start, kHeap.start + 100 * Chunk::kMaxBytes});
  space->residency().unpark();
  ASSERT_TRUE(turn_until(live.loop, [this] { return candidates() == kChunks - 100; }));
  space->residency().park();
  ASSERT_TRUE(turn_until(live.loop, [this] { return candidates() == 0; }));
  space->residency().unpark();
  EXPECT_EQ(candidates(), kSliceChunks);
  ASSERT_TRUE(turn_until(live.loop, [this] { return candidates() == kChunks - 100; }));
  EXPECT_EQ(cache.memory.own(), kChunks - 100);
  EXPECT_EQ(node.parked_pages.total(), 0);
}

TEST_F(SlicesTest, SplittingAChunkChargesNoPageTwice) {
  for (size_t i = 1; i < Chunk::kMaxPages; ++i) {
    space->residency().adopt(space->page_at(kHeap.start + i * kPageBytes), Page::State::dirty);
  }
  const size_t peak = job.quota.peak();
  space->unmap({kHeap.start + kPageBytes, kHeap.start + 2 * kPageBytes});
  EXPECT_EQ(job.quota.peak(), peak);
  EXPECT_EQ(cache.memory.own(), peak - 1);
}

TEST(Slicer, TakeTurnsAndLeaveTheLoopItsOwn) {
  Timers timers;
  Slicer slicer(timers);
  std::string order;
  const auto slow_step = [&order](SlicedTask& task, char name) {
    usleep(1000);
    order += name;
    task.ask();
  };
  SlicedTask first(slicer, [&] { slow_step(first, 'a'); });
  SlicedTask second(slicer, [&] { slow_step(second, 'b'); });
  first.ask();
  second.ask();
  for (const char* expected : {"a", "ab", "aba"}) {
    timers.set_time(timers.next_deadline());
    timers.fire_due();
    EXPECT_EQ(order, expected);
  }
}

}  // namespace
}  // namespace pagelend::pager
