#include "os/waker.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace pagelend {

void Waker::run(std::function<void()> call) {
  Task* task = workers_.takes(WorkerPool::kCostOfWaking, true) ? ring_.vacancy() : nullptr;
  if (task == nullptr) return call();
  task->call = std::move(call);
  ring_.post();
}

void Waker::wake(const std::atomic<uint32_t>* word) {
  run([word] { syscall(SYS_futex, word, FUTEX_WAKE, INT32_MAX); });
}

bool Waker::run_one() {
  Task* task = ring_.take();
  if (task == nullptr) return false;
  task->call();
  ring_.finish(*task);
  return true;
}

bool Waker::collect() {
  ring_.collect([](Task& task) {
    task.call = nullptr;
    return true;
  });
  return !ring_.empty();
}

}  // namespace pagelend
