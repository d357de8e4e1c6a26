#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "os/thread_names.h"

namespace pagelend {

/// Threads for blocking calls. One is started only when all others are busy, so a node that never
/// uses its disk has none. They receive no signals. One thread calls all members.
class Workers {
 public:
  explicit Workers(size_t max_threads, const char* name = "pagelend-disk")
      : max_threads_(max_threads), name_(name) {}
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers() { stop(); }

  /// The task runs, and is destroyed, on a worker. After `stop` it is dropped.
  void run(std::function<void()> task);

  /// Waits for the tasks that have started, and drops the others.
  void stop();

 private:
  void work();

  size_t max_threads_;
  const char* name_;
  std::vector<std::thread> threads_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> tasks_;
  size_t idle_ = 0;
  bool stopped_ = false;
};

}  // namespace pagelend
