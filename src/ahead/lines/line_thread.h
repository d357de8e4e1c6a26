#pragma once

#include "ahead/lines/line_shard.h"
#include "os/event_loop.h"

namespace pagelend::pager {

/// Makes a LineShard's steps on a thread of its own. Only the loop calls it. If the thread has lost
/// its core, it keeps the shard beyond this, and the loop does not wait.
class LineThread {
 public:
  /// Its stack, and its socket's buffers.
  static constexpr size_t kBytes = size_t{1} << 20U;

  /// `rung` is called on the loop after a step that must ring. Throws std::system_error.
  LineThread(EventLoop& loop, std::shared_ptr<LineShard> shard, std::function<void()> rung);
  LineThread(const LineThread&) = delete;
  LineThread& operator=(const LineThread&) = delete;
  ~LineThread();

  /// Has another step begin, soon.
  void kick();

 private:
  struct Work;

  std::shared_ptr<Work> work_;
  Watch watch_;
};

}  // namespace pagelend::pager
