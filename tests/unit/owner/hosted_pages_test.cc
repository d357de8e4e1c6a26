#include "core/lender/hosted_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <list>

#include "sim/world/content.h"

namespace pagelend {
namespace {

/// The parameter is the node's memory in pages: too few for huge pages, or enough.
class Hosting : public testing::TestWithParam<size_t> {
 protected:
  void put(PageIndex index) {
    std::vector<std::byte> page = sim::make_page(index, kPageBytes);
    page.resize(kPageBytes + kTagBytes, static_cast<std::byte>(index));
    pages.put({kSet, index}, page, 0);
    by_age.push_back(index);
  }
  void erase_any() {
    const auto victim = std::next(by_age.begin(), static_cast<ptrdiff_t>(random() % by_age.size()));
    EXPECT_TRUE(pages.erase({kSet, *victim}));
    by_age.erase(victim);
  }
  void settle() {
    while (timers.next_deadline() != kNever) {
      timers.set_time(std::max(timers.now(), timers.next_deadline()));
      timers.fire_due();
    }
  }
  std::byte* address_of(PageIndex index) {
    return const_cast<std::byte*>(pages.get({kSet, index}).value()[0].data());  // NOLINT
  }
  size_t resident_pages(std::byte* base) const {
    std::vector<unsigned char> halves(2 * GetParam());
    EXPECT_EQ(mincore(base, GetParam() * kPageBytes, halves.data()), 0);
    return static_cast<size_t>(std::ranges::count(halves, 1)) / 2;
  }

  static constexpr SetId kSet{1, 2};
  Timers timers;
  Random random{1};
  Memory memory{timers, GetParam(), kPageBytes};
  HostedPages pages{timers, memory};
  std::list<PageIndex> by_age;
};

TEST_P(Hosting, PagesKeepTheirBytesAndTheirOrderWhileGapsAreFilled) {
  PageIndex next = 0;
  for (int round = 0; round < 20; ++round) {
    for (size_t count = random() % 1500; count > 0; --count) put(next++);
    for (size_t count = random() % (by_age.size() + 1); count > 0; --count) erase_any();
    if (const auto outermost = pages.outermost()) {
      pages.erase(*outermost);
      by_age.remove(outermost->index);
    }
    round % 2 == 0 ? settle() : timers.fire_due();
  }
  EXPECT_EQ(pages.size(), by_age.size());
  for (const PageIndex index : by_age) {
    ASSERT_EQ(pages.oldest().value().first.index, index);
    const auto [bytes, tag] = pages.get({kSet, index}).value();
    ASSERT_EQ(sim::content_of(bytes), index);
    ASSERT_EQ(tag.back(), static_cast<std::byte>(index));
    pages.erase({kSet, index});
  }
}

TEST_P(Hosting, ScatteredPagesThatLeaveReturnWholeExtents) {
  for (PageIndex index = 0; index < 8000; ++index) put(index);
  std::byte* base = address_of(0);
  while (by_age.size() > 1024) erase_any();
  settle();
  EXPECT_LE(resident_pages(base), 1024);
  for (const PageIndex index : by_age) EXPECT_LT(address_of(index), base + 1024 * kPageBytes);
}

TEST_P(Hosting, MemoryIsReturnedInSlices) {
  for (PageIndex index = 0; index < 8192; ++index) put(index);
  std::byte* base = address_of(0);
  ASSERT_TRUE(pages.erase_some(kSet, 8192));
  timers.fire_due();
  EXPECT_GT(resident_pages(base), 4096);
  settle();
  EXPECT_EQ(resident_pages(base), 0);
}

TEST_P(Hosting, WipingReturnsMemoryAtOnceAndSparesThePagesThatStay) {
  for (PageIndex index = 0; index < 4096; ++index) put(index);
  std::byte* base = address_of(0);
  pages.wipe_outermost(3072);
  EXPECT_LE(resident_pages(base), 1024);
  for (int page = 0; page < 3072; ++page) pages.erase(pages.outermost().value());
  for (PageIndex index = 0; index < 1024; ++index) {
    ASSERT_EQ(sim::content_of(pages.get({kSet, index}).value()[0]), index);
  }
}

TEST_P(Hosting, TheKernelCanTakePagesThatWereWrittenOrMoved) {
  for (PageIndex index = 0; index < 2048; ++index) put(index);
  std::byte* base = address_of(0);
  settle();
  while (by_age.size() > 1024) erase_any();
  settle();
  ASSERT_EQ(madvise(base, 2048 * kPageBytes, MADV_PAGEOUT), 0);
  EXPECT_LT(resident_pages(base), 64);  // The kernel marks small pages in batches.
}

INSTANTIATE_TEST_SUITE_P(Sizes, Hosting, testing::Values(8192, 262'144));

}  // namespace
}  // namespace pagelend
