#include "core/base/pool.h"

#include <gtest/gtest.h>

namespace pagelend {
namespace {

struct Thing {
  Handle handle;
  int value = 0;
};

TEST(Pool, AHandleNeverNamesALaterObject) {
  Pool<Thing> pool(2);
  EXPECT_EQ(pool.find({}), nullptr);
  std::vector<Handle> dropped;
  for (int round = 0; round < 3; ++round) {
    for (int count = 0; count < 5; ++count) {
      Thing& thing = pool.make();
      EXPECT_EQ(thing.value++, 0);
      EXPECT_EQ(pool.find(thing.handle), &thing);
      for (const Handle old : dropped) EXPECT_EQ(pool.find(old), nullptr);
    }
    for (const Handle handle : pool.all()) pool.drop(dropped.emplace_back(handle));
    EXPECT_TRUE(pool.empty());
  }
  EXPECT_EQ(dropped.size(), 15);
}

}  // namespace
}  // namespace pagelend
