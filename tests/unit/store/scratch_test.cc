#include "store/scratch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/store/rig.h"

namespace pagelend {
namespace {

using Slot = Scratch::Slot;

struct ScratchTest : testing::Test, Rig {
  // Like a job, it waits while a sixteenth of memory is in transit.
  Slot store(uint64_t content) {
    EXPECT_TRUE(run_until([this] { return memory.own() < memory.limit() / 16; }));
    Frame frame = memory.take_frame();
    fill(frame.bytes(), content);
    return scratch->store(std::move(frame), 0);
  }

  Outcome fetch(Slot slot, uint64_t content) {
    std::optional<Outcome> outcome;
    scratch->pages().fetch(slot, Urgency::fault, [&](const Fetched& fetched) {
      outcome = fetched.outcome;
      EXPECT_TRUE(fetched.outcome == Outcome::damaged || holds(fetched.bytes, content));
    });
    EXPECT_TRUE(run_until([&] { return outcome.has_value(); }));
    return outcome.value_or(Outcome::skipped);
  }

  void expect_space_within_limit() {
    run_for(2s);
    EXPECT_LE(disk.temporary_bytes(),
              2 * scratch->counters().live_pages * kPageBytes + Scratch::kAllowanceBytes);
  }

  std::vector<std::string> failures;
  std::optional<Scratch> scratch{
      std::in_place, timers, memory,
      disk,          owner,  [this](const std::string& reason) { failures.push_back(reason); }};
};

TEST_F(ScratchTest, APageIsOfferedToLendersOnlyOnceItIsOnDisk) {
  const Slot slot = store(1);
  EXPECT_EQ(fetch(slot, 1), Outcome::local);
  EXPECT_FALSE(scratch->pages().wants_bytes(slot));
  scratch->pages().evicted(slot, {}, 0);
  ASSERT_TRUE(run_until([this] { return disk.counters().writes == 1; }));
  EXPECT_EQ(owner.pages_offered, 0);
  run_for(1s);
  EXPECT_EQ(owner.pages_offered, 1);
  EXPECT_EQ(fetch(slot, 1), Outcome::disk);
  EXPECT_EQ(memory.own(), 0);
  EXPECT_EQ(timers.next_deadline(), kNever);
}

TEST_F(ScratchTest, APageThatOneOfTwoRelativesHasFetchedIsStillOffered) {
  const Slot slot = store(1);
  scratch->retain(slot);
  EXPECT_EQ(fetch(slot, 1), Outcome::local);
  EXPECT_TRUE(run_until([this] { return owner.pages_offered == 1; }));
}

TEST_F(ScratchTest, ASlotLastsUntilTheLastOfManyReferences) {
  const Slot slot = store(1);
  for (int i = 0; i < 1000; ++i) scratch->retain(slot);
  for (int i = 0; i < 1000; ++i) scratch->release(slot);
  EXPECT_EQ(scratch->counters().live_pages, 1);
  EXPECT_EQ(fetch(slot, 1), Outcome::local);
  scratch->release(slot);
  EXPECT_EQ(scratch->counters().live_pages, 0);
}

TEST_F(ScratchTest, RewritingInOrderRunsAtTheDisksSequentialSpeed) {
  std::vector<Slot> slots(8192);
  const Time start = timers.now();
  for (uint64_t i = 0; i < 4 * slots.size(); ++i) {
    Slot& slot = slots[i % slots.size()];
    if (i >= slots.size()) scratch->release(slot);
    slot = store(i);
  }
  const double seconds = std::chrono::duration<double>(timers.now() - start).count();
  EXPECT_GT(4 * 8192.0 * kPageBytes / seconds, 0.95 * 200e6);
  EXPECT_EQ(disk.counters().reads, 0);
}

TEST_F(ScratchTest, MemoryNeverWaitsLongForAHalfFullBatch) {
  store(1);
  memory.force_charge(memory.room());
  bool charged = false;
  memory.charge(1, [&] { charged = true; });
  EXPECT_TRUE(run_until([&] { return charged; }, 15ms));
}

struct ScratchBehindReads : ScratchTest {
  /// Half a second of them.
  void read_ahead() {
    const std::shared_ptr<DiskFile> file = disk.create_temporary();
    Transfer page;
    page.add_gap(kPageBytes);
    for (int i = 0; i < 200; ++i) disk.submit(file, page, nullptr, [](std::error_code) {});
  }
  bool gets_memory_within(Duration limit) {
    memory.force_charge(memory.room());
    memory.charge(1, [] {});
    return run_until([this] { return memory.awaited() == 0; }, limit) && disk.queued() > 100;
  }
};

TEST_F(ScratchBehindReads, AWriteGoesAheadOfThemOnlyOnceMemoryWaitsForIt) {
  read_ahead();
  for (uint64_t content = 0; content < memory.tuning().write_batch; ++content) store(content);
  run_for(50ms);
  EXPECT_EQ(disk.counters().writes, 0);
  EXPECT_TRUE(gets_memory_within(35ms));
}

TEST_F(ScratchTest, ABatchGoesAroundLivePagesWhenThereIsNoRoomToRecallThem) {
  std::vector<std::pair<Slot, uint64_t>> pages;
  Random random(7);
  uint64_t content = 0;
  for (; content < 16000; ++content) pages.emplace_back(store(content), content);
  const auto rewrite_one = [&] {
    auto& page = pages[random() % pages.size()];
    scratch->release(page.first);
    page = {store(content), content};
    ++content;
  };
  while (disk.counters().reads == 0) rewrite_one();
  run_for(2s);
  const uint64_t writes = disk.counters().writes;
  for (int i = 0; i < 16; ++i) rewrite_one();
  const size_t rest = memory.limit() - memory.own();
  memory.force_charge(rest);
  EXPECT_TRUE(run_until([&] { return memory.own() == rest || memory.own() > memory.limit(); }));
  EXPECT_EQ(memory.own(), rest);
  EXPECT_GT(disk.counters().writes, writes + 2);
  memory.release(rest);
  for (const auto& [slot, held] : pages) EXPECT_EQ(fetch(slot, held), Outcome::disk);
}

struct RandomRewriteTest : ScratchTest, testing::WithParamInterface<FakeOwner::Lender> {};
INSTANTIATE_TEST_SUITE_P(Lenders, RandomRewriteTest,
                         testing::Values(FakeOwner::Lender::absent, FakeOwner::Lender::answering,
                                         FakeOwner::Lender::silent));

TEST_P(RandomRewriteTest, KeepsEveryPageWithinTheSpaceLimit) {
  owner.lender = GetParam();
  Random random(7);
  std::vector<std::pair<Slot, uint64_t>> pages;
  uint64_t content = 0;
  for (; content < 16000; ++content) pages.emplace_back(store(content), content);
  for (; content < 100000; ++content) {
    auto& page = pages[random() % pages.size()];
    if (content % 64 == 0) fetch(page.first, page.second);
    scratch->release(page.first);
    page = {store(content), content};
  }
  expect_space_within_limit();
  EXPECT_EQ(disk.counters().reads == disk.counters().urgent_reads,
            owner.lender == FakeOwner::Lender::answering);
  std::ranges::shuffle(pages, random);
  for (; pages.size() > 1000; pages.pop_back()) scratch->release(pages.back().first);
  expect_space_within_limit();
  for (const auto& [slot, held] : pages) EXPECT_EQ(fetch(slot, held), Outcome::disk);
  EXPECT_THAT(failures, testing::IsEmpty());
}

TEST_F(ScratchTest, ASlotLastsUntilItsLastReference) {
  const Slot slot = store(1);
  scratch->retain(slot);
  scratch->release(slot);
  run_for(1s);
  for (uint64_t content = 2; content < 1000; ++content) EXPECT_NE(store(content), slot);
  EXPECT_EQ(fetch(slot, 1), Outcome::disk);
}

TEST_F(ScratchTest, DamageIsNeverData) {
  const Slot slot = store(1);
  run_for(1s);
  disk.inject({.corrupt_reads = true});
  EXPECT_EQ(fetch(slot, 1), Outcome::damaged);
}

TEST_F(ScratchTest, AFullDiskIsReportedOnceAndLosesNoPage) {
  disk.inject({.full = true});
  std::vector<Slot> slots(300);
  for (uint64_t content = 0; content < 300; ++content) slots[content] = store(content);
  run_for(1s);
  EXPECT_THAT(failures, testing::ElementsAre(testing::HasSubstr("No space left on device")));
  for (uint64_t content = 0; content < 300; ++content) {
    EXPECT_EQ(fetch(slots[content], content), Outcome::local);
  }
  EXPECT_EQ(owner.pages_offered, 0);
}

TEST_F(ScratchTest, LeavesNothingWhenDestroyedWithWritesInFlight) {
  for (uint64_t content = 0; content < 1000; ++content) store(content);
  scratch.reset();
  run_for(1s);
  EXPECT_EQ(memory.own(), 0);
  EXPECT_EQ(disk.temporary_bytes(), 0);
}

}  // namespace
}  // namespace pagelend
