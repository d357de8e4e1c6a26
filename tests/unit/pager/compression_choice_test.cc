#include "heap/paging/compression_choice.h"

#include <gtest/gtest.h>

namespace pagelend::pager {
namespace {

/// Of each ten pages that come in, this many are awaited, were compressed, and are the store's
/// fault.
struct Tenths {
  int faults = 10;
  int hits = 0;
  int caused = 0;
  int lines = 0;
  int threads = 8;
};

struct CompressionChoiceTest : testing::Test {
  bool pays_after(Tenths tenths) {
    for (int page = 0; page < 256; ++page) {
      if (page % 10 < tenths.faults)
        choice.faulted(page % 10 < tenths.hits, page % 10 < tenths.caused);
      choice.missed_by(4000 + page % tenths.threads);
      lines += page % 10 == 0 ? tenths.lines : 0;
      choice.evicted(1024, lines);
    }
    return choice.pays();
  }

  CompressionChoice choice;
  uint64_t lines = 0;
};

TEST_F(CompressionChoiceTest, TakesOverAChainOfMissesAndLeavesWhenItEnds) {
  EXPECT_FALSE(choice.pays());
  EXPECT_TRUE(pays_after({}));
  EXPECT_FALSE(pays_after({.faults = 0}));
}

TEST_F(CompressionChoiceTest, StaysShutWhileMissesOverlapOrAreLines) {
  EXPECT_FALSE(pays_after({.faults = 4}));
  EXPECT_FALSE(pays_after({.lines = 20}));
  EXPECT_FALSE(pays_after({.threads = 32}));
}

TEST_F(CompressionChoiceTest, GivesWayToThePagesThatItDisplaces) {
  EXPECT_TRUE(pays_after({.hits = 8, .caused = 3}));
  EXPECT_FALSE(pays_after({.hits = 4, .caused = 3}));
}

TEST_F(CompressionChoiceTest, SeldomTriesPagesThatDoNotShrink) {
  const auto tries = [this] {
    int count = 0;
    for (pays_after({}); choice.would_try(); ++count) choice.tried(false);
    return count;
  };
  EXPECT_EQ(tries(), 64);
  EXPECT_EQ(tries(), 4);
}

}  // namespace
}  // namespace pagelend::pager
