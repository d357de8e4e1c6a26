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

TEST(WorkerCount, OnlyAFullLoopWithMuchToHandOverAndASpareCoreGetsAWorker) {
  EXPECT_EQ(WorkerCount().review({.deciding = 0.4, .carrying = 0.6, .spare_cores = 3}), 1);
  EXPECT_EQ(WorkerCount().review({.deciding = 0.4, .carrying = 0.5, .spare_cores = 3}), 0);
  EXPECT_EQ(WorkerCount().review({.deciding = 0.9, .carrying = 0.1, .spare_cores = 3}), 0);
  EXPECT_EQ(WorkerCount().review({.deciding = 0.4, .carrying = 0.6, .spare_cores = 0}), 0);
}

/// The mean count over a thousand reviews, after as many to settle.
double mean_count(WorkerCount& count, NodeLoad alone, NodeLoad helped, double gain = 1.5) {
  alone.progress = 5e8;
  helped.progress = gain * alone.progress;
  constexpr int kReviews = 1000;
  double sum = 0;
  size_t workers = 0;
  for (int review = -kReviews; review < kReviews; ++review) {
    workers = count.review(workers == 0 ? alone : helped);
    if (review >= 0) sum += static_cast<double>(workers);
  }
  return sum / kReviews;
}

TEST(WorkerCount, FollowsTheLoadUpAndDown) {
  const NodeLoad full{.deciding = 0.4, .carrying = 0.6, .spare_cores = 9};
  WorkerCount count;
  EXPECT_NEAR(mean_count(count, full, {.deciding = 1, .carrying = 2.2, .spare_cores = 9}), 3, 0.1);
  EXPECT_NEAR(mean_count(count, full, {.deciding = 1, .carrying = 50, .spare_cores = 9}), 6, 0.2);
  EXPECT_NEAR(mean_count(count, full, {.deciding = 1, .carrying = 0.5, .spare_cores = 9}), 1, 0.1);
  EXPECT_EQ(mean_count(count, {.spare_cores = 9}, {.spare_cores = 9}), 0);
}

TEST(WorkerCount, WorkersThatGainLittleMostlyRestAndReturnOnceTheyPay) {
  const NodeLoad full{.deciding = 0.4, .carrying = 0.6, .spare_cores = 9};
  WorkerCount count;
  EXPECT_LT(mean_count(count, full, full, 1.05), 0.15);
  EXPECT_GT(mean_count(count, full, full, 1.3), 0.9);
}

TEST(WorkerCount, WorkersLeaveAFullMachineAndALoopThatManagesAlone) {
  const NodeLoad full{.deciding = 0.4, .carrying = 0.6, .spare_cores = 9};
  const NodeLoad helped{.deciding = 1, .carrying = 1.5, .spare_cores = 9};
  const NodeLoad crowded{.deciding = 1, .carrying = 1.5, .spare_cores = -1};
  WorkerCount count;
  ASSERT_GT(mean_count(count, full, helped), 1);
  EXPECT_EQ(mean_count(count, crowded, crowded), 0);
  ASSERT_GT(mean_count(count, full, helped), 1);
  EXPECT_EQ(mean_count(count, {.deciding = 0.4, .carrying = 0.4, .spare_cores = 9}, helped), 0);
}

}  // namespace
}  // namespace pagelend
