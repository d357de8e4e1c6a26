#include <gtest/gtest.h>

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

}  // namespace
}  // namespace pagelend
