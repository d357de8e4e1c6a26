#include "core/replicas/stripes.h"

#include "small_cluster.h"

namespace pagelend::test {
namespace {

/// Four pages of silent lenders.
class OneStripe : public SmallCluster {
 protected:
  OneStripe() {
    stripes.settled = [] {};
    for (uint8_t rack = 0; rack < 4; ++rack)
      stripes.add(lenders[0]->host.peer(), rack, key(rack), page(rack), 100);
    EXPECT_EQ(pages.size(), 1);
  }
  static Stripes::Key key(uint8_t rack) { return {{1, rack}, 0}; }
  std::vector<std::byte> page(uint8_t rack) const {
    return {memory.hosted_page_bytes(), std::byte{1} << rack};
  }

  HostedPages pages{host.context().timers, memory, HostedPages::Kind::replicas};
  Stripes stripes{host.context(), pages};
};

TEST_F(OneStripe, ServesAgainAfterAPausedLenderHasTakenOutThePageThatWasWanted) {
  stripes.rebuild(key(2));
  ASSERT_TRUE(stripes.is_rebuilding(key(2)));
  stripes.take_out(key(2), page(2));
  world.run_for(1s);
  EXPECT_FALSE(stripes.is_rebuilding(key(1)));

  stripes.rebuild(key(1));
  stripes.take_out(key(0), page(0));
  stripes.take_out(key(3), page(3));
  ASSERT_TRUE(pages.contains(key(1)));
  std::vector<std::byte> rebuilt;
  pages.copy(key(1), rebuilt);
  EXPECT_EQ(rebuilt, page(1));
}

}  // namespace
}  // namespace pagelend::test
