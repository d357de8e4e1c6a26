#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "core/memory/memory.h"

namespace pagelend {
namespace {

// Each process that continues hands over a batch of 32 pages, which was ordered while frames were
// not yet short.
TEST(FramesTest, HoldABatchFromEachOfTenThousandProcesses) {
  Timers timers;
  Memory memory(timers, 2048, sizeof(size_t));
  std::vector<Frame> frames;
  for (size_t i = 0; i < size_t{10'000} * 32; ++i) {
    std::memcpy(frames.emplace_back(memory.take_frame()).bytes().data(), &i, sizeof i);
  }
  for (size_t i = 0; i < frames.size(); ++i) {
    ASSERT_EQ(std::memcmp(frames[i].bytes().data(), &i, sizeof i), 0);
  }
  frames.clear();
  EXPECT_EQ(memory.own(), 0);
}

/// A node that is all but full, on which a burst of 200 frames has just been freed.
struct FreedFramesTest : testing::Test {
  FreedFramesTest() {
    memory.force_charge(memory.usable() - kBurst);
    std::vector<Frame> frames;
    while (frames.size() < kBurst) {
      freed.push_back(frames.emplace_back(memory.take_frame()).bytes());
      std::ranges::fill(freed.back(), std::byte{1});
    }
  }

  size_t resident() const {
    return std::ranges::count_if(freed, [](MutableBytes bytes) {
      unsigned char present = 0;
      return mincore(bytes.data(), 1, &present) == 0 && (present & 1U) != 0;
    });
  }

  static constexpr size_t kBurst = 200;
  static constexpr size_t kAlwaysWarm = 64;
  Timers timers;
  Memory memory{timers, 8192, kPageBytes};
  std::vector<MutableBytes> freed;
};

TEST_F(FreedFramesTest, StayResidentUntilOwnPagesNeedTheirRoom) {
  EXPECT_EQ(resident(), kBurst);
  memory.force_charge(memory.unused());
  EXPECT_LE(resident(), kAlwaysWarm);
}

TEST_F(FreedFramesTest, GiveWayToHostedPages) {
  memory.set_hosted(memory.unused());
  EXPECT_LE(resident(), kAlwaysWarm);
}

TEST_F(FreedFramesTest, GoBackToTheKernelWhenTheNodeEmpties) {
  memory.release(memory.own());
  EXPECT_LE(resident(), kAlwaysWarm);
}

}  // namespace
}  // namespace pagelend
