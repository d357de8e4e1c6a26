// What a scout's guesses may do to a process's tables.

#include "heap/prefetch/ahead_pages.h"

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
  Userfault userfault{Fd()};
  UserfaultMemory memory{userfault, node.installer, live.loop};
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

}  // namespace
}  // namespace pagelend::pager
