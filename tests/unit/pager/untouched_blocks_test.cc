#include "heap/unpaged/untouched_blocks.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

namespace pagelend::pager {
namespace {

// The kernel would give zeros for the evicted pages of a range that is no longer watched.
TEST(UntouchedBlocks, StayWatchedWhereTheyHaveComeToBePaged) {
  constexpr size_t kBytes = 4 * kPageBytes;
  const Fd device(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
  Userfault userfault(Fd(ioctl(device.get(), USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK)), 1min);
  if (!userfault.enable()) GTEST_SKIP() << "this user may not have a userfaultfd";
  void* memory = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const auto start = std::bit_cast<uintptr_t>(memory);
  UntouchedBlocks blocks(userfault, 1, kept::kNobody);
  ASSERT_TRUE(blocks.add({start, start + kBytes}));
  AreaMap paged;
  paged.put({.range = {start, start + kPageBytes}});

  blocks.open_all(paged);
  EXPECT_EQ(blocks.bytes(), 0);
  EXPECT_EQ(userfault.watches({start, start + kPageBytes}), true);
  EXPECT_EQ(userfault.watches({start + kPageBytes, start + 2 * kPageBytes}), false);
  userfault.unwatch({start, start + kBytes});
  munmap(memory, kBytes);
}

}  // namespace
}  // namespace pagelend::pager
