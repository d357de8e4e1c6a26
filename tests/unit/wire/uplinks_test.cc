#include "wire/uplinks.h"

#include <gtest/gtest.h>

#include "unit/config/temporary_folder.h"

namespace pagelend {
namespace {

TEST(Uplinks, ARacksNodesShareOneEachWay) {
  constexpr size_t kMillisecondOfBytes = 125'000;
  const TemporaryFolder folder;
  const auto file = folder.write("uplinks", "");
  const Racks racks({{{1}, 0}, {{2}, 0}, {{3}, 1}, {{4}, 2}});
  Uplinks one(file, racks, 3, 1);
  Uplinks other(file, racks, 3, 1);
  const Time now{1h};
  EXPECT_EQ(one.cross({1}, {3}, kMillisecondOfBytes, now), now);
  EXPECT_EQ(other.cross({2}, {4}, kMillisecondOfBytes, now), now + 1ms);
  EXPECT_EQ(one.cross({3}, {1}, kMillisecondOfBytes, now), now);
  EXPECT_EQ(other.cross({4}, {2}, 40 * kMillisecondOfBytes, now), now + 40ms);
  EXPECT_EQ(one.cross({3}, {1}, 1, now), std::nullopt);
  EXPECT_EQ(one.cross({2}, {1}, kMillisecondOfBytes, now), Time());
}

}  // namespace
}  // namespace pagelend
