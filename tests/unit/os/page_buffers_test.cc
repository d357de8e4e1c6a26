#include "os/page_buffers.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace pagelend {
namespace {

struct PageBuffersTest : testing::Test {
  Timers timers;
  PageBuffers buffers{timers};
  const std::vector<std::byte> page = std::vector(kPageBytes, std::byte{7});
};

TEST_F(PageBuffersTest, ABufferIsSharedAndStaysTakenUntilItsLastHolderLetsGo) {
  buffers.limit_to(1);
  PageBuffers::Buffer first = buffers.hold(page);
  PageBuffers::Buffer second = buffers.hold({first.get(), kPageBytes});
  EXPECT_EQ(second.get(), first.get());
  first.reset();
  EXPECT_EQ(buffers.hold(page), nullptr);
  EXPECT_TRUE(std::ranges::equal(Bytes(second.get(), kPageBytes), page));
  second.reset();
  EXPECT_NE(buffers.take(), nullptr);
}

TEST_F(PageBuffersTest, OnlyUnusedBuffersGoBackToTheKernel) {
  const auto idle = [this] {
    for (int second = 0; second < 3; ++second) {
      timers.set_time(timers.now() + 1s);
      timers.fire_due();
    }
  };
  PageBuffers::Buffer kept = buffers.hold(page);
  std::byte* dropped = buffers.hold(page).get();
  idle();
  std::array<unsigned char, 2> resident{1, 1};
  mincore(dropped, kPageBytes, resident.data());
  EXPECT_EQ(resident, (std::array<unsigned char, 2>{}));
  EXPECT_TRUE(std::ranges::equal(Bytes(kept.get(), kPageBytes), page));
  kept.reset();
  idle();
  EXPECT_EQ(timers.next_deadline(), kNever);
}

}  // namespace
}  // namespace pagelend
