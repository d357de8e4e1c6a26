#include "ahead/scout/item_trail.h"

#include <gtest/gtest.h>

namespace pagelend::ahead {
namespace {

/// Each item has one missing address.
struct ItemTrailTest : testing::Test {
  static uint64_t address_of(uint32_t item) { return uint64_t{item} << 20U; }

  /// Returns the items that were cut short.
  std::vector<uint32_t> lead() {
    std::vector<uint32_t> marked;
    trail.set_depth(90);
    while (trail.may_lead_further()) {
      const uint32_t item = trail.next_item();
      if (!trail.used(item, address_of(item), true)) marked.push_back(item);
    }
    return marked;
  }

  ItemTrail trail;
};

TEST_F(ItemTrailTest, BelievesAStallThatItExpected) {
  const std::vector<uint32_t> marked = lead();
  ASSERT_EQ(marked, (std::vector<uint32_t>{31, 62}));
  trail.stalled(address_of(31));
  EXPECT_EQ(trail.reached(), 31);
  EXPECT_TRUE(trail.may_lead_further());
}

TEST_F(ItemTrailTest, IsNotMisledByAnAddressThatALaterItemShares) {
  lead();
  for (const uint32_t item : {5, 80, 80, 80, 7, 9}) {
    trail.stalled(address_of(item));
    EXPECT_LE(trail.reached(), 7);
  }
  EXPECT_EQ(trail.reached(), 7);
}

TEST_F(ItemTrailTest, NamesLinesAgainThatLeftBeforeTheThreadCame) {
  lead();
  for (uint32_t item = 1; item <= 20; ++item) trail.used_line(item, address_of(item));
  std::vector<uint64_t> lapsed;
  for (uint32_t item = 1; item <= 16; ++item) {
    EXPECT_TRUE(lapsed.empty());
    lapsed = trail.lapsed_lines(address_of(item));
    trail.stalled(address_of(item));
  }
  ASSERT_EQ(lapsed.size(), 8);
  EXPECT_EQ(lapsed.front(), address_of(13));
  EXPECT_EQ(lapsed.back(), address_of(20));
}

}  // namespace
}  // namespace pagelend::ahead
