#include "os/progress_watch.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <utility>
#include "os/cpu_meter.h"

namespace pagelend {

ProgressWatch::ProgressWatch(Duration interval, std::function<void()> progressed) {
  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  thread_ = std::jthread([=, progressed = std::move(progressed)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    Duration seen = read_clock(clock);
    progressed();
    while (!stopped.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) {
      const Duration used = read_clock(clock);
      if (std::exchange(seen, used) != used) progressed();
    }
  });
}

}  // namespace pagelend
