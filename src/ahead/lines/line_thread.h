#pragma once

#include <thread>

#include "ahead/lines/line_shard.h"
#include "os/event_loop.h"

namespace pagelend::pager {

/// Makes a LineShard's steps on a thread of its own. A step makes no call that a job could hold up,
/// so the destructor waits for the last.
class LineThread {
 public:
  /// Its stack, and its socket's buffers.
  static constexpr size_t kBytes = size_t{1} << 20U;

  /// `rung` is called on the loop after a step that must ring. Throws std::system_error.
  LineThread(EventLoop& loop, LineShard& shard, std::function<void()> rung);
  LineThread(const LineThread&) = delete;
  LineThread& operator=(const LineThread&) = delete;
  ~LineThread();

  /// Has another step begin, soon.
  void kick();

 private:
  /// A thread that only naps counts as awake.
  enum class State : uint8_t { awake, kicked, asleep };

  void run();
  void await(const LineShard::Stepped& stepped, bool may_poll);

  LineShard& shard_;
  Fd bell_;
  Fd loops_bell_;
  Watch watch_;
  std::atomic<bool> has_rung_ = false;
  std::atomic<bool> is_dismissed_ = false;
  std::atomic<State> state_ = State::awake;
  std::jthread thread_;
};

}  // namespace pagelend::pager
