#pragma once

#include <functional>
#include <thread>

#include "core/base/types.h"

namespace pagelend {

/// While it exists, another thread calls `progressed` at once, and after each `interval` in which
/// the thread that made it has run at all.
class ProgressWatch {
 public:
  ProgressWatch(Duration interval, std::function<void()> progressed);

 private:
  std::jthread thread_;
};

}  // namespace pagelend
