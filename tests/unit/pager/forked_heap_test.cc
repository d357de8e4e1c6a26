// Which pages of forked processes may come from one image.

#include "files/images/forked_heap.h"

#include <gtest/gtest.h>

#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

/// A parent with two evicted pages, and its child.
struct ForkedHeapTest : testing::Test, LiveJob {
  static constexpr uintptr_t kFirst = uintptr_t{1} << 32U;
  static constexpr uintptr_t kSecond = kFirst + kPageBytes;

  ForkedHeapTest() {
    parent->map({.range = {kFirst, kFirst + 2 * kPageBytes}});
    for (const uintptr_t address : {kFirst, kSecond}) store(*parent, address);
    child->copy_from(*parent, job::kEverywhere);
  }

  void store(AddressSpace& space, uintptr_t address) {
    const PageRef page = space.page_at(address);
    const Page before = *page;
    page->slot = job.scratch.store(cache.memory.take_frame(), 0);
    page->source = Page::Source::scratch;
    if (before.source == Page::Source::scratch) job.slots.release(before.slot);
  }
  std::shared_ptr<ForkedRegion> region() {
    return job.forked_heap.content_of(parent->page_at(kFirst)).value().forked;
  }

  std::unique_ptr<AddressSpace> parent = job.make_space(node);
  std::unique_ptr<AddressSpace> child = job.make_space(node);
  /// Only its identity and its lifetime count.
  std::shared_ptr<Image> image{std::make_shared<int>(), reinterpret_cast<Image*>(this)};
};

TEST_F(ForkedHeapTest, AChildsTablesStayFoldedWhenItForks) {
  const std::unique_ptr<AddressSpace> grandchild = job.make_space(node);
  grandchild->copy_from(*child, job::kEverywhere);
  EXPECT_TRUE(child->table().is_folded_at(kFirst));
  EXPECT_TRUE(grandchild->table().is_folded_at(kFirst));
  const Scratch::Slot slot = parent->page_at(kSecond)->slot;
  EXPECT_EQ(Scratch::Slot{grandchild->page_at(kSecond)->slot}, slot);
  EXPECT_EQ(Scratch::Slot{child->page_at(kSecond)->slot}, slot);
  EXPECT_FALSE(child->table().is_folded_at(kFirst));
}

TEST_F(ForkedHeapTest, APageWithAnotherSlotIsNotMapped) {
  store(*child, kSecond);
  region()->bind(image, *parent);
  region()->bind(image, *child);
  EXPECT_EQ(region()->index_of(child->page_at(kFirst)), 0);
  EXPECT_EQ(region()->index_of(parent->page_at(kSecond)), 1);
  EXPECT_EQ(region()->index_of(child->page_at(kSecond)), std::nullopt);
}

TEST_F(ForkedHeapTest, NorIsOneThatHasBeenWrittenInALine) {
  struct Lines : PageObserver {
    void changing(Range /*range*/) override {
      std::exchange(fold, [] {})();
    }
    void loading(Range /*page*/, bool /*fetches*/) override {}
    void leaving(Range /*page*/) override {}
    std::function<void()> fold;
  } lines;
  lines.fold = [this] { store(*child, kSecond); };
  region()->bind(image, *parent);
  child->residency().observer = &lines;
  region()->bind(image, *child);
  child->residency().observer = nullptr;
  EXPECT_EQ(region()->index_of(child->page_at(kSecond)), std::nullopt);
}

TEST_F(ForkedHeapTest, NorIsOneOfWhichAHalfHadStayedAtTheFork) {
  parent->mark_incomplete(parent->page_at(kSecond));
  const std::unique_ptr<AddressSpace> later = job.make_space(node);
  later->copy_from(*parent, job::kEverywhere);
  region()->bind(image, *child);
  EXPECT_EQ(region()->index_of(later->page_at(kFirst)), 0);
  EXPECT_EQ(region()->index_of(later->page_at(kSecond)), std::nullopt);
  EXPECT_EQ(later->take_incomplete(), std::set{later->page_at(kSecond).key()});
}

TEST_F(ForkedHeapTest, BoundSlotsLastAsLongAsTheImage) {
  region()->bind(image, *parent);
  parent.reset();
  child.reset();
  EXPECT_EQ(job.scratch.counters().live_pages, 2);
  image.reset();
  EXPECT_TRUE(
      fuzz::turn_until(live.loop, [this] { return job.scratch.counters().live_pages == 0; }, 60s));
}

}  // namespace
}  // namespace pagelend::pager
