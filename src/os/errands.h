#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

namespace pagelend {

/// Threads that make system calls for a loop that cannot keep up. Waking a sleeping core can cost its
/// waker 10 µs, more than all the rest of a fault. The threads start when first needed, and sleep
/// unless they are fed all the time. All calls are for the loop's thread.
class Errands {
 public:
  /// It runs on any thread, soon, in no order with others, and shares ownership of what it uses.
  using Errand = std::function<void()>;

  Errands();
  ~Errands();

  /// Whether the loop has gone without sleep for long.
  void set_loop_busy(bool busy) { loop_busy_ = busy; }
  /// Whether handing over an errand now is cheaper than doing it.
  bool worthwhile() const;
  void run(Errand errand);

 private:
  class Runner;

  size_t max_runners_;
  bool loop_busy_ = false;
  std::vector<std::unique_ptr<Runner>> runners_;
};

}  // namespace pagelend
