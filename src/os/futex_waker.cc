#include "os/futex_waker.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace pagelend {
namespace {

constexpr Duration kCost = 7us;

void wake_all(const void* word) { syscall(SYS_futex, word, FUTEX_WAKE, INT32_MAX); }

}  // namespace

void FutexWaker::wake(const std::atomic<uint32_t>* word) {
  Task* task = workers_.takes(kCost, true) ? ring_.vacancy() : nullptr;
  if (task == nullptr) return wake_all(word);
  task->word = word;
  ring_.post();
}

bool FutexWaker::run_one() {
  Task* task = ring_.take();
  if (task == nullptr) return false;
  wake_all(task->word);
  ring_.finish(*task);
  return true;
}

bool FutexWaker::collect() {
  ring_.collect([](const Task&) { return true; });
  return !ring_.empty();
}

}  // namespace pagelend
