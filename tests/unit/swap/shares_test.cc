#include "swap/shares.h"

#include <gmock/gmock.h>

namespace pagelend::swap {
namespace {

using testing::ElementsAre;

std::vector<uint64_t> shares(const std::vector<uint64_t>& used) { return shares_of(100, used); }

TEST(Shares, AJobAloneMayHaveAll) {
  EXPECT_THAT(shares({0}), ElementsAre(100));
  EXPECT_THAT(shares({150}), ElementsAre(100));
}

TEST(Shares, EachMayGrowIntoWhatIsFree) {
  EXPECT_THAT(shares({10, 20, 5}), ElementsAre(75, 85, 70));
}

TEST(Shares, ANewcomerGetsItsPartOfAFullNode) {
  EXPECT_THAT(shares({100, 0}), ElementsAre(100, 50));
  EXPECT_THAT(shares({100, 30}), ElementsAre(70, 50));
  EXPECT_THAT(shares({70, 50}), ElementsAre(50, 50));
}

TEST(Shares, TheLargeDivideWhatTheSmallLeave) {
  EXPECT_THAT(shares({10, 80, 60}), ElementsAre(33, 45, 45));
}

}  // namespace
}  // namespace pagelend::swap
