#include "ahead/scout/stretches.h"

#include <gtest/gtest.h>

namespace pagelend::ahead {
namespace {

void miss(Stretches& stretches, int misses, int for_each_late) {
  for (int each = 1; each <= misses; ++each)
    stretches.add(each % for_each_late == 0 ? 50'000 : 5000);
}

TEST(Stretches, GivesUpOnlyMissesThatAreRareAndLate) {
  Stretches stretches;
  miss(stretches, 100, 1000);
  EXPECT_GT(stretches.longest(), 1'000'000) << "it knows too little";
  miss(stretches, 20'000, 200);
  EXPECT_EQ(stretches.longest(), 8192);
  miss(stretches, 20'000, 20);
  EXPECT_EQ(stretches.longest(), 65'536);
  miss(stretches, 40'000, 200);
  EXPECT_EQ(stretches.longest(), 8192);
}

}  // namespace
}  // namespace pagelend::ahead
