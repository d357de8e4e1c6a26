#include "os/deputy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "os/event_loop.h"
#include "unit/os/stuck_deputy.h"

namespace pagelend {
namespace {

Time now() { return std::chrono::steady_clock::now(); }

TEST(Deputy, RunsARareTaskAtOnceOnTheCallersThread) {
  Deputy deputy;
  for (int i = 0; i < 20; ++i) {
    std::thread::id ran_on;
    deputy.delegate([&] { ran_on = std::this_thread::get_id(); });
    EXPECT_EQ(ran_on, std::this_thread::get_id());
    std::this_thread::sleep_for(5ms);
  }
}

TEST(Deputy, SharesAFloodRunsEachTaskOnceAndThenRests) {
  std::deque<std::atomic<int>> runs;
  std::atomic<size_t> elsewhere = 0;
  {
    Deputy deputy;
    const Time end = now() + 20s;
    while (elsewhere < 1000 && now() < end) {
      deputy.delegate([&count = runs.emplace_back(), &elsewhere, me = std::this_thread::get_id()] {
        spend(10us);
        ++count;
        if (std::this_thread::get_id() != me) ++elsewhere;
      });
    }
    while (deputy.on_duty() && now() < end) std::this_thread::sleep_for(1ms);
    EXPECT_FALSE(deputy.on_duty());
  }
  EXPECT_GE(elsewhere, 1000);
  EXPECT_TRUE(std::ranges::all_of(runs, [](const auto& count) { return count == 1; }));
}

TEST(Deputy, TheLoopDoesWhatAStuckDeputyHasNotTaken) {
  bool ran = false;
  EventLoop loop;
  const StuckDeputy stuck(loop.deputy());
  loop.deputy().delegate([&] { ran = true; });
  EXPECT_FALSE(ran);
  Timer stop(loop.timers(), [&] { loop.stop(); });
  stop.start_at(loop.refresh_time() + 200ms);
  loop.run();
  EXPECT_TRUE(ran);
}

}  // namespace
}  // namespace pagelend
