#include "heap/paging/changes.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include "heap/linux/userfault_memory.h"
#include "heap/paging/space_reaper.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

constexpr Range block(size_t number) {
  return {number * Chunk::kMaxBytes, (number + 1) * Chunk::kMaxBytes};
}

// The event's thread runs on as soon as it has been read, and a paused loader holds its faults.
struct LateEventTest : testing::Test, LiveJob, Changes::Listener {
  LateEventTest() { space->map({.range = {block(1).start, block(2).end}}); }

  void expect_end_after(Changes::Change change) {
    changes.apply();
    ASSERT_TRUE(failure.empty() && !loader.paused());
    changes.add(std::move(change));
    for (int tries = 0; tries < 2; ++tries) {
      changes.apply();
      EXPECT_NE(failure, "");
      EXPECT_TRUE(loader.paused());
    }
  }

  void vacating(Range /*range*/) override {}
  void carry_out(const Call& /*call*/) override {}
  bool has_one_thread() override { return false; }
  void applied() override {}

  SpaceReaper reaper{node.slicer, [] {}};
  SpaceReaper::Space space = reaper.share(job.make_space(node), {});
  Userfault userfault{Fd(), 1min};
  UserfaultMemory memory{userfault, live.loop};
  Loader loader{timers, job.quota, job.status, *space, memory};
  Evictor evictor{job.quota, job.status, *space, [] {}};
  Changes changes{node.slicer, job.status, *space, memory, loader, evictor, *this};
};

TEST_F(LateEventTest, NoFaultIsServedAfterAMoveThatMayBeLate) {
  changes.add(Changes::Moved{block(1), block(2).start});
  expect_end_after(Changes::Moved{block(2), block(3).start});
}

TEST_F(LateEventTest, NoFaultIsServedAfterAnUnmapThatMayBeLate) {
  changes.add(Changes::Unmapped{block(2)});
  changes.add(Changes::Moved{block(1), block(2).start});
  expect_end_after(Changes::Unmapped{block(2)});
}

TEST_F(LateEventTest, AnUnmapHasFailedIfOneEndIsStillWatched) {
  constexpr size_t kBytes = 4 * kPageBytes;
  const Fd device(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
  userfault = Userfault(Fd(ioctl(device.get(), USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK)), 1min);
  if (!userfault.enable()) GTEST_SKIP() << "this user may not have a userfaultfd";
  void* mapping = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const auto start = std::bit_cast<uintptr_t>(mapping);
  const Range range{start + kPageBytes, start + kBytes};
  space->map({.range = range});
  space->page_at(range.start)->use.ordered = true;
  FailedUnmaps unmaps(*space, memory);

  EXPECT_EQ(userfault.watch({range.start, range.end - kPageBytes}), true);
  EXPECT_EQ(unmaps.judge(range, {}, {}), UnmapOutcome::failed);
  userfault.unwatch(range);
  EXPECT_EQ(unmaps.judge(range, {}, {}), UnmapOutcome::done);
  // Its hook is about to rule a failure out, which nothing could do after a raw growth.
  using State = job::LayoutCall::State;
  EXPECT_EQ(unmaps.judge(range, {}, State::under_way), UnmapOutcome::undecided);
  EXPECT_EQ(unmaps.judge(range, {.may_grow_unseen = false}, State::under_way), UnmapOutcome::done);
  space->page_at(range.start)->use.ordered = false;
  munmap(mapping, kBytes);
}

}  // namespace
}  // namespace pagelend::pager
