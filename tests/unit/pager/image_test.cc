#include "heap/images/image.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <mutex>
#include <random>
#include <thread>

namespace pagelend::pager {
namespace {

using Pin = ImagePages::Pin;
using Step = Image::Claim::Step;

struct ImageTest : testing::Test, Image::Claim::Client {
  static constexpr std::byte kContent{7};

  void resume(uint64_t /*key*/) override { loop.stop(); }
  void hurry(uint64_t /*key*/) override {}

  void fill(Image::Claim& claim) const {
    ASSERT_TRUE(image->files()->write(claim.index(), content));
    claim.publish();
    image->add_payer(claim.index());
  }
  void fetch(PageIndex index) {
    Image::Claim claim(image, index, *this, index);
    ASSERT_EQ(claim.ask(), Step::fetch);
    fill(claim);
  }
  bool has_bytes(PageIndex index) const {
    std::vector<std::byte> page(kPageBytes);
    return image->files()->read(index, page) && page.back() == kContent;
  }
  /// Their punch has been handed over, and has not begun.
  void choose(std::initializer_list<PageIndex> victims) {
    punchers.hold(true);
    for (const PageIndex index : victims) ASSERT_EQ(image->evict(index), Image::Eviction::started);
    loop.timers().fire_due();
  }
  void await(Image::Claim& claim) {
    ASSERT_EQ(claim.ask(), Step::wait);
    punchers.hold(false);
    loop.run();
  }

  static std::shared_ptr<ImageFiles> make_files() {
    auto files = std::make_shared<ImageFiles>(512 * kPageBytes);
    files->open_window();
    return files;
  }

  EventLoop loop;
  Workers punchers{loop.timers(), 1};
  std::shared_ptr<Image> image =
      std::make_shared<Image>(loop, punchers, make_files(), "content", 0);
  ImagePages& pages = *image->pages();
  const std::vector<std::byte> content = std::vector(kPageBytes, kContent);
};

TEST_F(ImageTest, AHoleBetweenVictimsIsNotFilledUntilTheyHaveBeenPunched) {
  fetch(10);
  fetch(20);
  choose({10, 20});
  Image::Claim hole(image, 15, *this, 0);
  await(hole);
  EXPECT_FALSE(has_bytes(10) || has_bytes(20));
  EXPECT_EQ(hole.ask(), Step::fetch);
}

TEST_F(ImageTest, APageThatStaysOrIsOnItsWayEndsThePunch) {
  for (const PageIndex index : {10, 15, 20, 30}) fetch(index);
  Image::Claim coming(image, 25, *this, 0);
  ASSERT_EQ(coming.ask(), Step::fetch);
  choose({10, 20, 30});
  fill(coming);
  Image::Claim victim(image, 30, *this, 0);
  await(victim);
  EXPECT_TRUE(has_bytes(15) && has_bytes(25));
  EXPECT_TRUE(image->has(15) && image->has(25));
  EXPECT_FALSE(has_bytes(10) || has_bytes(20) || has_bytes(30));
}

TEST_F(ImageTest, APinnedPageDoesNotLeaveAndALeavingOneGetsNoPin) {
  for (const PageIndex index : {10, 20}) fetch(index);
  ASSERT_EQ(pages.pin(10, {}), Pin::there);
  EXPECT_EQ(image->evict(10), Image::Eviction::claimed);
  image->unpin(10, false);
  choose({10, 20});
  for (const PageIndex index : {10, 15}) {
    EXPECT_FALSE(pages.begin_fetch(index));
    EXPECT_EQ(pages.pin(index, content), Pin::refused);
  }
  punchers.hold(false);
}

TEST_F(ImageTest, AHoleThatAShardIsFetchingIsNotPunched) {
  for (const PageIndex index : {10, 20}) fetch(index);
  ASSERT_TRUE(pages.begin_fetch(15));
  EXPECT_FALSE(pages.begin_fetch(15));
  choose({10, 20});
  ASSERT_EQ(pages.pin(15, content), Pin::there);
  Image::Claim victim(image, 20, *this, 0);
  await(victim);
  EXPECT_TRUE(image->has(15) && has_bytes(15));
}

TEST_F(ImageTest, AShardsPageStaysUntilTheLoopHasHeardAndGoesIfNobodyPays) {
  ASSERT_EQ(pages.pin(10, content), Pin::there);
  EXPECT_EQ(Image::Claim(image, 10, *this, 0).ask(), Step::map);
  loop.timers().fire_due();
  EXPECT_TRUE(image->has(10));
  image->unpin(10, true);
  loop.timers().fire_due();
  EXPECT_FALSE(image->has(10));
}

TEST_F(ImageTest, ASpareThatAShardHasPinnedIsPassedOver) {
  image->keep_spares([] {});
  ASSERT_EQ(pages.pin(10, content), Pin::there);
  image->unpin(10, true);
  loop.timers().fire_due();
  ASSERT_EQ(image->spares(), 1);
  ASSERT_EQ(pages.pin(10, {}), Pin::there);
  image->drop_spares(1);
  EXPECT_TRUE(image->has(10));
  image->unpin(10, false);
  loop.timers().fire_due();
  EXPECT_EQ(image->spares(), 1);
}

TEST_F(ImageTest, TooManyPinsAreRefused) {
  size_t pins = 0;
  while (pages.pin(10, content) == Pin::there) ASSERT_LT(++pins, 256);
  EXPECT_TRUE(image->has(10));
  for (; pins > 1; --pins) image->unpin(10, false);
  EXPECT_EQ(image->evict(10), Image::Eviction::claimed);
}

// Nobody pays, so each page is punched as soon as it has no pin. A reader fills the holes.
TEST_F(ImageTest, ThreadsFindTheBytesOfEveryPageThatTheyHavePinned) {
  constexpr PageIndex kPages = 16;
  const auto* view = static_cast<const volatile std::byte*>(
      mmap(nullptr, kPages * kPageBytes, PROT_READ, MAP_SHARED,
           image->files()->place_of(0).for_jobs, 0));
  ASSERT_NE(view, MAP_FAILED);
  std::mutex mutex;
  std::vector<PageIndex> pinned;
  std::atomic<size_t> fetches = 0;
  std::atomic<size_t> mappings = 0;
  const auto shard = [&](const std::stop_token& stop, unsigned seed) {
    for (std::minstd_rand random(seed); !stop.stop_requested(); std::this_thread::yield()) {
      const PageIndex index = random() % kPages;
      const volatile std::byte* last = &view[(index + 1) * kPageBytes - 1];
      const bool is_fetcher = *last != kContent && pages.begin_fetch(index);
      const Pin pin = pages.pin(index, is_fetcher ? Bytes(content) : Bytes());
      if (is_fetcher) pages.end_fetch(index);
      if (pin == Pin::refused) continue;
      std::this_thread::yield();
      EXPECT_TRUE(*last == kContent && has_bytes(index));
      ++(is_fetcher ? fetches : mappings);
      const std::scoped_lock lock(mutex);
      pinned.push_back(index);
    }
  };
  std::vector<std::jthread> shards;
  for (unsigned seed = 1; seed <= 3; ++seed) shards.emplace_back(shard, seed);
  Timer hear(loop.timers(), [&] {
    const std::scoped_lock lock(mutex);
    for (const PageIndex index : std::exchange(pinned, {})) image->unpin(index, false);
    fetches > 20 * kPages&& mappings > 20 * kPages ? loop.stop() : hear.start_in(10us);
  });
  hear.soon();
  loop.run();
  shards.clear();
  munmap(const_cast<std::byte*>(view), kPages * kPageBytes);  // NOLINT(*-const-cast)
}

}  // namespace
}  // namespace pagelend::pager
