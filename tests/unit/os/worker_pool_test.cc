#include "os/worker_pool.h"

#include <gtest/gtest.h>

#include "os/event_loop.h"
#include "os/work_ring.h"

namespace pagelend {
namespace {

/// Squares numbers, and adds the squares up as they are collected.
class Squares final : public WorkerPool::Queue {
 public:
  explicit Squares(WorkerPool& pool) : pool_(pool) { pool_.add(*this); }
  Squares(const Squares&) = delete;
  Squares& operator=(const Squares&) = delete;
  ~Squares() override { pool_.remove(*this); }

  bool post(uint64_t number) {
    Task* task = ring_.vacancy();
    if (task == nullptr) return false;
    task->number = number;
    ring_.post();
    return true;
  }
  bool has_work() const override { return ring_.has_waiting(); }
  bool run_one() override {
    Task* task = ring_.take();
    if (task == nullptr) return false;
    task->number *= task->number;
    task->thread = std::this_thread::get_id();
    ring_.finish(*task);
    return true;
  }
  bool collect() override {
    ring_.collect([this](const Task& task) {
      sum += task.number;
      elsewhere += task.thread != std::this_thread::get_id() ? 1 : 0;
      return true;
    });
    return !ring_.empty();
  }

  uint64_t sum = 0;
  uint64_t elsewhere = 0;

 private:
  struct Task {
    uint64_t number = 0;
    std::thread::id thread;
  };
  WorkerPool& pool_;
  WorkRing<Task, 64> ring_;
};

TEST(WorkerPool, WorkersRunEachTaskOnce) {
  constexpr uint64_t kTasks = 20'000;
  EventLoop loop;
  Squares squares(loop.workers());
  loop.workers().fix_size(3);
  for (uint64_t number = 1; number <= kTasks; ++number) {
    for (; !squares.post(number); squares.collect()) std::this_thread::yield();
  }
  while (squares.collect()) std::this_thread::yield();
  EXPECT_EQ(squares.sum, kTasks * (kTasks + 1) * (2 * kTasks + 1) / 6);
  EXPECT_EQ(squares.elsewhere, kTasks);
}

TEST(WorkerPool, TheLoopDoesWhatNoWorkerHasTaken) {
  EventLoop loop;
  Squares squares(loop.workers());
  squares.post(7);
  Timer stop(loop.timers(), [&] { loop.stop(); });
  stop.start_at(loop.refresh_time() + 200ms);
  loop.run();
  EXPECT_EQ(squares.sum, 49);
  EXPECT_FALSE(loop.workers().on_duty());
}

/// Whether it is high after `work` in every 100 µs for `time`.
bool is_high_after(Strain& strain, Time& now, Duration work, Duration time) {
  bool is_high = false;
  for (const Time end = now + time; now < end;) {
    strain.add(work);
    is_high = strain.is_high(now += 100us);
  }
  return is_high;
}

TEST(Strain, FollowsLastingWorkButNeitherABurstNorAGap) {
  Strain strain(30);
  Time now{};
  EXPECT_FALSE(is_high_after(strain, now, 20us, 1s));
  EXPECT_FALSE(is_high_after(strain, now, 100us, 200us));
  EXPECT_TRUE(is_high_after(strain, now, 60us, 1s));
  EXPECT_TRUE(is_high_after(strain, now, 0us, 1ms));
  EXPECT_FALSE(is_high_after(strain, now, 0us, 10ms));
  strain.add(9ms);
  EXPECT_TRUE(strain.is_high(now + 10ms)) << "after one long turn";
}

}  // namespace
}  // namespace pagelend
