#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "core/base/timers.h"
#include "os/thread_names.h"

namespace pagelend {

/// Threads for blocking calls. One is started only when all others are busy, so a node that never
/// uses its disk has none. They receive no signals. While the machine refuses a thread, tasks
/// wait for the others or for a later try. The timers' thread calls all members.
class Workers {
 public:
  Workers(Timers& timers, size_t max_threads, const char* name = "pagelend-disk")
      : timers_(timers),
        max_threads_(max_threads),
        name_(name),
        try_again_(timers, [this] { try_again(); }),
        look_for_hang_(timers, [this] { look_for_hang(); }) {}
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers() { stop(); }

  /// The task runs, and is destroyed, on a worker. After `stop` it is dropped.
  void run(std::function<void()> task);

  /// From now on, the limit doubles up to `most_threads` whenever tasks wait and none starts.
  void replace_hung(size_t most_threads) { most_threads_ = most_threads; }

  /// While they are held, no further task starts. Gives whether some are still running.
  bool hold(bool held);

  /// Waits for the tasks that have started, and drops the others.
  void stop();

 private:
  bool is_short_handed() const {
    return !held_ && tasks_.size() > idle_ && threads_.size() < max_threads_;
  }
  void hire();
  void try_again();
  void look_for_hang();
  void work();

  Timers& timers_;
  size_t max_threads_;
  size_t most_threads_ = 0;
  const char* name_;
  std::vector<std::thread> threads_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> tasks_;
  size_t idle_ = 0;
  /// Since the last look for a hang.
  bool has_started_task_ = false;
  bool held_ = false;
  bool stopped_ = false;
  Timer try_again_;
  Timer look_for_hang_;
};

}  // namespace pagelend
