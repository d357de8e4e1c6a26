#pragma once

#include <functional>

#include "abi/read_protocol.h"
#include "os/event_loop.h"

namespace pagelend::reads {

/// The node's end of a JobPage. The loop cannot wait for a futex, so a thread does that.
class Bell {
 public:
  /// `page` is an earlier daemon's, or empty. The loop calls `rung`. Throws std::system_error.
  Bell(EventLoop& loop, Fd page, std::function<void()> rung);
  Bell(const Bell&) = delete;
  Bell& operator=(const Bell&) = delete;
  /// It does not wait for the thread, which a reader could keep from waking.
  ~Bell();

  int fd() const { return file_.get(); }
  const JobPage& page() const;

 private:
  struct Shared;

  static void listen(const std::shared_ptr<Shared>& shared);

  Fd file_;
  std::shared_ptr<Shared> shared_;
  Watch watch_;
};

}  // namespace pagelend::reads
