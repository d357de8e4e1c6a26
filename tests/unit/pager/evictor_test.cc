#include "heap/paging/evictor.h"

#include <gtest/gtest.h>

#include "heap/linux/userfault_memory.h"
#include "heap/paging/faults.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

/// A daemon has died after it had settled the order for a clean page that was put back.
struct SettledOrderTest : testing::Test, LiveJob, Orders::Agent {
  static constexpr Range kPage{Chunk::kMaxBytes, Chunk::kMaxBytes + kPageBytes};

  SettledOrderTest() {
    space->map({.range = kPage});
    space->residency().adopt(space->page_at(kPage.start), Page::State::dirty);
    control->orders[0].range = kPage;
    control->orders[0].task = job::Order::Task::drop;
    control->orders[0].state = Orders::State::put_back;
    control->unsettled_evictions = 1;
  }

  void take_over() {
    Orders orders(*control, *this);
    evictor.use(&orders);
    EXPECT_NO_THROW(evictor.resume());
    evictor.use(nullptr);
  }

  void start_batch(job::Kind /*kind*/, size_t /*first*/, size_t /*orders*/, int /*file*/) override {
  }
  void await_move() override {}
  void batch_settled() override {}

  std::unique_ptr<job::Control> control = std::make_unique<job::Control>();
  std::unique_ptr<AddressSpace> space = job.make_space(node);
  Evictor evictor{job.quota, job.status, *space, [] {}};
};

TEST_F(SettledOrderTest, IsNotFoundAgainAfterItsPageHasBeenCut) {
  take_over();
  space->unmap({kPage.start, kPage.start + kOsPageBytes});
  take_over();
  EXPECT_EQ(space->page_at(kPage.start + kOsPageBytes)->state, Page::State::dirty);
}

/// Its process has no userfaultfd, so each attempt to give it zeros is a failure of the job.
struct DamagedOrderTest : SettledOrderTest, Faults::Listener {
  bool tries_to_give_zeros() {
    failure.clear();
    faults.serve({.address = kPage.start, .thread = ++thread});
    return !failure.empty();
  }

  void unknown_memory(uintptr_t /*address*/) override {}
  void wrote_to_file(uintptr_t /*address*/) override {}

  Userfault userfault{Fd(), 1min};
  UserfaultMemory memory{userfault, live.loop};
  Loader loader{timers, job.quota, job.status, *space, memory};
  Faults faults{timers, job.quota, job.status, *space, memory, loader, evictor, {}, *this};
  pid_t thread = 0;
};

TEST_F(DamagedOrderTest, ItsPageGetsNoZerosWhileTheJobIsBeingEnded) {
  ASSERT_TRUE(tries_to_give_zeros());
  control->orders[0].task = job::Order::Task::take_dirty;
  control->orders[0].state = Orders::State::damaged;
  Orders orders(*control, *this);
  evictor.use(&orders);
  evictor.resume();
  orders.finish();
  evictor.use(nullptr);
  ASSERT_TRUE(failure.starts_with("a raw system call")) << failure;
  EXPECT_FALSE(tries_to_give_zeros());
}

using VictimTest = SettledOrderTest;

TEST_F(VictimTest, GetsNoOrderOnceItIsInAnImage) {
  const PageRef page = space->page_at(kPage.start);
  space->residency().choose(page);
  // Only its identity counts.
  page.chunk->image = {std::make_shared<int>(), reinterpret_cast<Image*>(this)};
  Orders orders(*control, *this);
  evictor.use(&orders);
  evictor.post();
  EXPECT_FALSE(orders.busy());
  page.chunk->image = nullptr;
  orders.finish();
  evictor.use(nullptr);
}

}  // namespace
}  // namespace pagelend::pager
