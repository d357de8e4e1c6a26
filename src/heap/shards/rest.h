#pragma once

#include <atomic>
#include <cstdint>

#include "core/base/check.h"

namespace pagelend::pager {

/// Keeps a shard away from its process's tables and lanes while the loop changes them. All shards
/// of a process rest during a change. Neither side ever blocks here, and a shard that sleeps need
/// not be woken to rest.
class Rest {
 public:
  /// For the shard, before each step. False while it must rest.
  [[nodiscard]] bool begin() { return change(State::idle, State::working); }
  /// For the shard, during a step in which it has read an event. It rests from the step's end.
  void stop() { change(State::working, State::wanted); }
  /// For the shard, after each step. True if it now rests, which the loop must be told.
  [[nodiscard]] bool end() {
    if (change(State::working, State::idle)) return false;
    PL_CHECK(change(State::wanted, State::resting));
    return true;
  }

  /// For the loop. True once the shard rests. Otherwise it will at the end of its step.
  [[nodiscard]] bool ask() {
    State seen = state_.load();
    while (seen == State::idle || seen == State::working) {
      const State next = seen == State::idle ? State::resting : State::wanted;
      if (state_.compare_exchange_weak(seen, next)) seen = next;
    }
    return seen == State::resting;
  }
  /// For the loop, after `ask` was true. The shard then sees all that the loop has changed.
  void resume() { PL_CHECK(change(State::resting, State::idle)); }

 private:
  enum class State : uint8_t { idle, working, wanted, resting };

  bool change(State from, State to) { return state_.compare_exchange_strong(from, to); }

  std::atomic<State> state_ = State::idle;
};

}  // namespace pagelend::pager
