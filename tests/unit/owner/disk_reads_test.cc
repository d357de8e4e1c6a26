#include "store/file_backing.h"
#include "store/memory_disk.h"
#include "unit/owner/small_cluster.h"

namespace pagelend::test {
namespace {

class Gathering : public SmallCluster, private Backing {
 protected:
  /// Asks for the next run of pages, and waits as long as evicting one takes.
  void ask_for_run(Urgency urgency = Urgency::ahead) {
    host.turn([&] {
      for (const PageIndex end = next_ + kRunPages; next_ < end; ++next_) {
        pages_->on_disk(next_, 1);
        pages_->fetch(next_, urgency, [](const Fetched&) {});
      }
    });
    world.run_for(300us);
  }
  void make_others_wait_for_memory() {
    memory.force_charge(memory.room());
    memory.charge(kRunPages, [] {});
  }

  std::vector<size_t> requests_;

 private:
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> /*precedence*/,
            ReadDone /*done*/) override {
    requests_.push_back(pages.size());
  }

  std::unique_ptr<PrivateSet> pages_ = owner.open(*this);
  PageIndex next_ = 0;
};

TEST_F(Gathering, RunsThatGetTheirMemoryOneByOneShareARequest) {
  make_others_wait_for_memory();
  for (int run = 0; run < 5; ++run) ask_for_run();
  world.run_for(3ms);
  EXPECT_EQ(requests_, (std::vector<size_t>{128, 32}));
}

TEST_F(Gathering, NothingWaitsUnlessMoreIsComingAndNoFaultEver) {
  ask_for_run();
  make_others_wait_for_memory();
  ask_for_run();
  ask_for_run(Urgency::fault);
  EXPECT_EQ(requests_, (std::vector<size_t>{32, 64}));
}

/// Threads that wait for scattered pages, which only the node's hard disk has.
class ScatteredReads : public SmallCluster {
 protected:
  static constexpr PageIndex kCount = 100;

  void ask(PageIndex number, Urgency urgency, FetchDone done) {
    pages_->on_disk(number * 2 * kRunPages, 1);
    pages_->fetch(number * 2 * kRunPages, urgency, std::move(done));
  }
  /// One thread faults on each `step`th page up to `end`.
  void walk(PageIndex number, PageIndex step, PageIndex end) {
    if (number >= end) return;
    ask(number, Urgency::fault, [=, this, since = world.now()](const Fetched& fetched) {
      EXPECT_EQ(fetched.outcome, Outcome::disk);
      waits_.push_back(world.now() - since);
      walk(number + step, step, end);
    });
  }

  void close_set() { pages_.reset(); }

  MemoryDisk disk_{host.context().timers, *DiskModel::named("hdd")};
  std::vector<Duration> waits_;

 private:
  FileBacking file_{disk_, disk_.create_temporary()};
  std::unique_ptr<PrivateSet> pages_ = owner.open(file_);
};

TEST_F(ScatteredReads, AFaultIsNotOvertakenByLaterOnesWhosePagesWereAskedForAhead) {
  placement.lenders.clear();
  host.turn([&] {
    for (PageIndex number = 0; number < kCount; ++number)
      ask(number, Urgency::ahead, [](const Fetched&) {});
  });
  world.run_for(1ms);
  ASSERT_GT(disk_.queued(), kCount - 4);
  constexpr PageIndex kFollowers = 7;
  host.turn([&] {
    for (PageIndex thread = 0; thread < kFollowers; ++thread) walk(thread, kFollowers, kCount);
    walk(kCount, 1, kCount + 4);
  });
  world.run_for(1s);
  ASSERT_EQ(waits_.size(), kCount + 4);
  // Eight threads take two turns of the disk's four slots, after the turn that is under way.
  EXPECT_LT(std::ranges::max(waits_) / 1.0ms, 25);
  EXPECT_LT(disk_.counters().max_urgent_queue_wait / 1.0ms, 17);
}

TEST_F(ScatteredReads, AClosedSetsQueuedReadsKeepNeitherTheDiskNorMemory) {
  placement.lenders.clear();
  host.turn([&] {
    for (PageIndex number = 0; number < kCount; ++number)
      ask(number, Urgency::ahead, [](const Fetched&) {});
  });
  world.run_for(1ms);
  ASSERT_GT(disk_.queued(), kCount - 4);
  const uint64_t begun = disk_.counters().reads;
  host.turn([&] { close_set(); });
  world.run_for(10ms);
  EXPECT_EQ(disk_.queued(), 0);
  EXPECT_EQ(disk_.counters().reads, begun);
}

}  // namespace
}  // namespace pagelend::test
