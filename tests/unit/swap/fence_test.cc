#include "swap/fence.h"

#include <gtest/gtest.h>
#include <sys/xattr.h>

#include "swap/cgroup_files.h"
#include "unit/config/temporary_folder.h"

namespace pagelend::swap {
namespace {

/// Plain folders stand for cgroups.
class SwapFence : public testing::Test {
 protected:
  void SetUp() override {
    if (setxattr(top.path().c_str(), "trusted.test", "", 0, 0) != 0) GTEST_SKIP() << "needs root";
  }

  std::string read(const char* file) const { return read_word(top.path() / file); }

  TemporaryFolder top;
};

TEST_F(SwapFence, OpensOnlyTheWayToAJob) {
  for (const std::string cgroup : {"a", "a/job", "a/other", "b"}) {
    top.write(cgroup + "/memory.swap.max", "max");
  }
  Fence fence({top.path()});
  fence.enclose({});
  fence.enclose({top.path() / "a/other"});
  fence.enclose({top.path() / "a/job"});
  EXPECT_EQ(read("a/memory.swap.max"), "max");
  EXPECT_EQ(read("a/job/memory.swap.max"), "max");
  EXPECT_EQ(read("a/other/memory.swap.max"), "0");
  EXPECT_EQ(read("b/memory.swap.max"), "0");
}

TEST_F(SwapFence, KeepsWhatAnOwnerHasSetMeanwhile) {
  for (const char* wish : {"4096", "0"}) {
    top.write("unit/memory.swap.max", "max");
    Fence fence({top.path()});
    fence.enclose({});
    top.write("unit/memory.swap.max", wish);
    fence.lift();
    EXPECT_EQ(read("unit/memory.swap.max"), wish);
  }
}

TEST_F(SwapFence, TakesBackTheZeroThatNewCgroupsHaveInherited) {
  top.write("memory.swappiness", "60");
  top.write("old/memory.swappiness", "0");
  Fence fence({top.path(), true});
  fence.enclose({});
  top.write("new/memory.swappiness", read("memory.swappiness"));
  fence.enclose({});
  top.write("new/newest/memory.swappiness", read("new/memory.swappiness"));
  ASSERT_EQ(read("new/newest/memory.swappiness"), "0");
  fence.lift();
  EXPECT_EQ(read("old/memory.swappiness"), "0");
  EXPECT_EQ(read("new/memory.swappiness"), "60");
  EXPECT_EQ(read("new/newest/memory.swappiness"), "60");
}

TEST_F(SwapFence, LiftsWhatAKilledOneHasLeft) {
  top.write("unit/memory.swap.max", "8192");
  top.write("unit/memory.high", "max");
  Fence({top.path()}).enclose({});
  Override(top.path() / "unit", "memory.high").set("4096");
  Fence({top.path()}).lift();
  EXPECT_EQ(read("unit/memory.swap.max"), "8192");
  EXPECT_EQ(read("unit/memory.high"), "max");
}

}  // namespace
}  // namespace pagelend::swap
