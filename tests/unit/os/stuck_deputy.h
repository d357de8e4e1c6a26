#pragma once

#include <gtest/gtest.h>

#include "os/deputy.h"

namespace pagelend {

inline void spend(Duration time) {
  using Clock = std::chrono::steady_clock;
  for (const Time end = Clock::now() + time; Clock::now() < end;) continue;
}

/// While it exists, the deputy is on duty and inside one task, as if it had lost its core.
class StuckDeputy {
 public:
  explicit StuckDeputy(Deputy& deputy) {
    for (int tries = 0; tries < 2'000'000 && !state_->stuck; ++tries) {
      deputy.delegate([state = state_, me = std::this_thread::get_id()] {
        spend(10us);
        if (std::this_thread::get_id() == me) return;
        state->stuck = true;
        state->released.wait(false);
      });
    }
    EXPECT_TRUE(state_->stuck);
  }
  StuckDeputy(const StuckDeputy&) = delete;
  StuckDeputy& operator=(const StuckDeputy&) = delete;
  ~StuckDeputy() {
    state_->released = true;
    state_->released.notify_one();
  }

 private:
  struct State {
    std::atomic<bool> stuck = false;
    std::atomic<bool> released = false;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace pagelend
