// What a scout's guesses may do to a process's tables.

#include "ahead/prefetch/ahead_pages.h"

#include <gtest/gtest.h>

#include "heap/linux/userfault_memory.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

/// A child that has inherited one evicted page, and has not used it.
struct GuessTest : testing::Test, LiveJob {
  static constexpr uintptr_t kAddress = uintptr_t{1} << 32U;

  GuessTest() {
    parent->map({.range = {kAddress, kAddress + kPageBytes}});
    const PageRef page = parent->page_at(kAddress);
    page->slot = job.scratch.store(cache.memory.take_frame(), 0);
    page->source = Page::Source::scratch;
    child->copy_from(*parent, job::kEverywhere);
  }

  std::unique_ptr<AddressSpace> parent = job.make_space(node);
  std::unique_ptr<AddressSpace> child = job.make_space(node);
  Userfault userfault{Fd(), 1min};
  UserfaultMemory memory{userfault, live.loop};
  Loader loader{timers, job.quota, job.status, *child, memory};
  AheadPages pages{timers, job.quota, *child, memory, loader, cache.epochs.placement()};
};

TEST_F(GuessTest, AMissingPageIsNotWorthUnfoldingATable) {
  EXPECT_EQ(pages.evicted(kAddress), std::nullopt);
  EXPECT_TRUE(child->table().is_folded_at(kAddress));
  child->page_at(kAddress);
  EXPECT_EQ(pages.evicted(kAddress), kAddress);
}

TEST_F(GuessTest, NorIsOneThatTheScoutCallsPresent) {
  pages.expect_use(kAddress, true);
  EXPECT_TRUE(child->table().is_folded_at(kAddress));
}

using Answers = std::multimap<uint64_t, bool>;

TEST_F(GuessTest, AHintThatCannotBeFollowedIsSettledAtOnce) {
  Answers answers;
  pages.settled = [&](uint64_t hint, bool is_present) { answers.emplace(hint, is_present); };
  pages.foresee(std::array<uint64_t, 3>{0, kAddress, UINT64_MAX});
  EXPECT_EQ(answers, (Answers{{0, false}, {kAddress, false}, {UINT64_MAX, false}}));
  EXPECT_TRUE(child->table().is_folded_at(kAddress));
}

TEST_F(GuessTest, EachHintOfAPageIsSettledWhenThatComes) {
  Answers answers;
  pages.settled = [&](uint64_t hint, bool is_present) { answers.emplace(hint, is_present); };
  const PageRef page = child->page_at(kAddress);
  page->state = Page::State::loading;
  pages.foresee(std::array<uint64_t, 2>{kAddress, kAddress + kOsPageBytes});
  timers.fire_due();
  EXPECT_TRUE(answers.empty());
  child->residency().adopt(page, Page::State::clean);
  timers.set_time(timers.now() + 1ms);
  timers.fire_due();
  EXPECT_EQ(answers, (Answers{{kAddress, true}, {kAddress + kOsPageBytes, true}}));
}

TEST_F(GuessTest, AHintOfMemoryThatMayHaveNoAccessIsSettledToo) {
  Answers answers;
  pages.settled = [&](uint64_t hint, bool is_present) { answers.emplace(hint, is_present); };
  const PageRef page = child->page_at(kAddress);
  pages.foresee(std::array<uint64_t, 1>{kAddress});
  timers.fire_due();
  EXPECT_EQ(answers, (Answers{{kAddress, false}}));
  EXPECT_EQ(page->state, Page::State::absent);
}

}  // namespace
}  // namespace pagelend::pager
