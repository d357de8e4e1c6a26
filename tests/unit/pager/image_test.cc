#include "heap/images/image.h"

#include <gtest/gtest.h>

namespace pagelend::pager {
namespace {

using Step = Image::Claim::Step;

struct ImageTest : testing::Test, Image::Claim::Client {
  static constexpr std::byte kContent{7};

  void resume(uint64_t /*key*/) override { loop.stop(); }
  void hurry(uint64_t /*key*/) override {}

  void fill(Image::Claim& claim) const {
    ASSERT_TRUE(image->files()->write(claim.index(), std::vector(kPageBytes, kContent)));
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

  EventLoop loop;
  Workers punchers{loop.timers(), 1};
  std::shared_ptr<Image> image = std::make_shared<Image>(
      loop, punchers, std::make_shared<ImageFiles>(512 * kPageBytes), "content", 0);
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

}  // namespace
}  // namespace pagelend::pager
