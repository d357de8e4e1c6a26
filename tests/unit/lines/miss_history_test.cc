#include "ahead/stubs/miss_history.h"

#include <gtest/gtest.h>

namespace pagelend::lines {
namespace {

constexpr size_t kResident = 100'000;
constexpr size_t kAbsent = 40'000;

TEST(MissHistory, FindsHotPagesAmongEvenMisses) {
  MissHistory history(kResident);
  Random random(1);
  size_t cold_but_hot = 0;
  for (size_t miss = 1; miss <= 100'000; ++miss) {
    cold_but_hot += history.missed(random() % kAbsent).is_hot ? 1 : 0;
  }
  EXPECT_LT(cold_but_hot, 1000U);
  for (int round = 1; round <= 4; ++round) {
    EXPECT_EQ(history.missed(kAbsent).is_hot, round == 4);
    for (int other = 0; other < 100; ++other) history.missed(random() % kAbsent);
  }
}

TEST(MissHistory, OneObjectsLinesAreRepeatsButDoNotMakeItsPageHot) {
  MissHistory history(kResident);
  EXPECT_FALSE(history.missed(7).is_repeat);
  for (int line = 1; line < 16; ++line) {
    const MissHistory::Verdict verdict = history.missed(7);
    EXPECT_TRUE(verdict.is_repeat && !verdict.is_hot);
  }
}

}  // namespace
}  // namespace pagelend::lines
