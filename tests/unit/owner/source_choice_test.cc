#include "core/owner/source_choice.h"

#include "unit/owner/small_cluster.h"

namespace pagelend::test {
namespace {

class Choice : public SmallCluster {
 protected:
  static constexpr PageIndex kSet = 4000;

  Choice() { owner.borrowing().always = false; }

  /// Threads fault on one page after another, and evict each at once. Returns how many came.
  uint64_t fault_for(Duration time, PageIndex threads = 1) {
    set->on_disk(0, kSet);
    uint64_t arrived = 0;
    PageIndex running = threads;
    const Duration end = world.now() + time;
    const std::function<void(PageIndex)> fault = [&](PageIndex thread) {
      const PageIndex index = world.random() % (kSet / threads) * threads + thread;
      set->fetch(index, Urgency::fault, [&, index, thread](const Fetched& page) {
        EXPECT_EQ(sim::content_of(page.bytes), backing.file().at(index));
        ++arrived;
        world.scheduler.in(1us, [&, index, thread] {
          host.turn([&] {
            evict(index);
            world.now() < end ? fault(thread) : void(--running);
          });
        });
      });
    };
    for (PageIndex thread = 0; thread < threads; ++thread) fault(thread);
    EXPECT_TRUE(world.run_until([&] { return running == 0; }, time + 1s));
    return arrived;
  }
  /// The part of the faults of the next while that lenders serve.
  double remote_part(Duration time, PageIndex threads = 1) {
    const uint64_t before = owner.counters().fetched_remote;
    const uint64_t faults = fault_for(time, threads);
    return 1.0 * (owner.counters().fetched_remote - before) / faults;
  }
};

TEST_F(Choice, AQuickDiskServesEveryFaultAndNothingIsPushed) {
  disk.model = sim::FakeDiskModel::nvme();
  fault_for(10ms);
  const uint64_t pushed = owner.counters().pushed;
  EXPECT_EQ(remote_part(1s, 8), 0);
  EXPECT_EQ(owner.counters().pushed, pushed);
  EXPECT_FALSE(set->wants_bytes(kSet - 1));
  EXPECT_EQ(fetch(kSet - 1, Urgency::guess).outcome, Outcome::disk);
}

TEST_F(Choice, PagesThatWereKeptByChoiceCountSoAfterTheChoiceHasChanged) {
  const auto is_read_by_choice = [&](PageIndex index) {
    std::optional<bool> by_choice;
    set->fetch(index, Urgency::fault, [&](const Fetched& page) {
      EXPECT_EQ(page.outcome, Outcome::disk);
      by_choice = page.could_borrow;
    });
    EXPECT_TRUE(world.run_until([&] { return by_choice.has_value(); }, 1s));
    return by_choice == true;
  };
  const sim::FakeDiskModel slow = std::exchange(disk.model, sim::FakeDiskModel::nvme());
  fault_for(100ms);
  constexpr PageIndex kFar = 4 * kSet;
  for (const PageIndex index : {kFar, 2 * kFar}) ASSERT_FALSE(set->wants_bytes(index));
  evict(kFar);
  disk.model = slow;
  placement.is_scarce = true;
  while (!set->wants_bytes(3 * kFar)) fault_for(1ms);
  set->evicted(2 * kFar, {}, 0);
  EXPECT_TRUE(is_read_by_choice(kFar));
  EXPECT_TRUE(is_read_by_choice(2 * kFar));
  set->evicted(kFar, {}, 0);
  EXPECT_FALSE(is_read_by_choice(kFar));
}

TEST_F(Choice, ASetThatIsOnlyWrittenSoonStopsPushingToo) {
  disk.model = sim::FakeDiskModel::nvme();
  for (PageIndex index = 0; index < kSet; ++index) {
    evict(index);
    world.run_for(100us);
  }
  EXPECT_LT(owner.counters().pushed, 100);
}

TEST_F(Choice, ASlowDiskServesNoFaultAndIsTimedOnceInTwoSeconds) {
  lend(kSet);
  world.run_for(100ms);
  EXPECT_GT(remote_part(5s), 0.999);
  EXPECT_EQ(owner.counters().fetched_disk, 0);
  EXPECT_EQ(disk.counters().reads, 3);
}

TEST_F(Choice, TheSameDiskLosesToNearLendersAndBeatsFarOnes) {
  disk.model = {.latency = 500us, .at_once = 64, .bytes_a_second = 2e9};
  fault_for(200ms);
  EXPECT_GT(remote_part(200ms), 0.99);
  world.network.conditions.one_way = 750us;
  fault_for(200ms);
  EXPECT_EQ(remote_part(200ms), 0);
  world.network.conditions.one_way = 75us;
  fault_for(2s);
  EXPECT_GT(remote_part(200ms), 0.99);
}

TEST_F(Choice, ASaturatedDiskSharesItsLoad) {
  disk.model = {.latency = 100us, .at_once = 2, .bytes_a_second = 2e9};
  fault_for(100ms);
  EXPECT_EQ(remote_part(100ms), 0);
  fault_for(500ms, 16);
  const double remote = remote_part(200ms, 16);
  EXPECT_GT(remote, 0.5);
  EXPECT_LT(remote, 0.9);
}

TEST_F(Choice, ADiskThatTurnsSlowIsLeft) {
  disk.model = sim::FakeDiskModel::nvme();
  fault_for(200ms);
  disk.model = {};
  fault_for(2s);
  EXPECT_GT(remote_part(200ms), 0.99);
}

TEST_F(Choice, ADiskThatFailsAtOnceIsNotPreferred) {
  disk.model = {.latency = 1us, .at_once = 64, .bytes_a_second = 2e9, .failure = 1};
  lend(kSet);
  world.run_for(100ms);
  EXPECT_GT(remote_part(5s), 0.999);
}

/// The disk's quick reads queue for a loop that takes 30 µs for each.
class ChoiceOfShards : public Choice {
 protected:
  ChoiceOfShards() {
    choice.serve_shards(table);
    table->publish(0, lenders[0]->host.peer(), 1);
  }

  /// Returns the part of the time in which shards were preferred. They then get `rate` a second.
  double run(Duration time, int threads, int rate) {
    const Duration took = std::max<Duration>(110us, threads * 30us);
    int preferred = 0;
    for (Duration passed{}; passed < time; passed += 1ms, world.run_for(1ms)) {
      EXPECT_EQ(table->find(0).has_value(), !choice.prefers_disk());
      if (choice.disk_is_quick() && !choice.prefers_disk()) {
        ++preferred;
        EXPECT_TRUE(choice.worth_pushing() && !choice.choose_disk(0));
        choice.fetched(rate / 1000);
      } else {
        for (auto reads = threads * 1ms / took; reads > 0; --reads)
          choice.timed(1, 1, took, took - 110us);
        for (int samples = 3; !choice.disk_is_quick() && samples > 0; --samples)
          choice.sampled(110us);
      }
    }
    return 1ms * static_cast<double>(preferred) / time;
  }

  SourceChoice choice{owner.borrowing()};
  std::shared_ptr<Locators> table = std::make_shared<Locators>(SetId{}, nullptr);
};

TEST_F(ChoiceOfShards, ManyThreadsGetThemAndFewGoBackToTheDisk) {
  EXPECT_EQ(run(2s, 2, 9'000), 0);
  EXPECT_GT(run(5s, 64, 150'000), 0.9);
  run(500ms, 1, 4'000);
  EXPECT_EQ(run(2s, 1, 4'000), 0);
  EXPECT_GT(run(5s, 64, 150'000), 0.9);
}

TEST_F(ChoiceOfShards, TheyAreSeldomTriedWhereTheyGainNothing) {
  const double tried = run(2min, 64, 25'000);
  EXPECT_GT(tried, 0);
  EXPECT_LT(tried, 0.03);
}

TEST_F(ChoiceOfShards, TheyAreNotTriedWithoutRoom) {
  placement.lenders.clear();
  EXPECT_EQ(run(2s, 64, 150'000), 0);
}

}  // namespace
}  // namespace pagelend::test
