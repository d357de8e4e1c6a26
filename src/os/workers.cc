#include "os/workers.h"

#include <csignal>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kTryAgainAfter = 10ms;
constexpr Duration kHungAfter = 50ms;

}  // namespace

void Workers::run(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  if (stopped_) return;
  tasks_.push_back(std::move(task));
  const bool short_handed = is_short_handed();
  const bool may_wait = tasks_.size() > idle_ && !short_handed && max_threads_ < most_threads_;
  lock.unlock();
  wake_.notify_one();
  if (short_handed) hire();
  if (may_wait) look_for_hang_.no_later_than(timers_.now() + kHungAfter);
}

void Workers::look_for_hang() {
  const std::scoped_lock lock(mutex_);
  if (tasks_.empty() || max_threads_ == most_threads_) return;
  look_for_hang_.start_in(kHungAfter);
  if (std::exchange(has_started_task_, false) || threads_.size() < max_threads_) return;
  max_threads_ = std::min(2 * max_threads_, most_threads_);
  try_again_.soon();
}

void Workers::hire() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    threads_.emplace_back([this] { work(); });
  } catch (const std::system_error&) {
    try_again_.no_later_than(timers_.now() + kTryAgainAfter);
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

// Several tasks may have been refused a thread, and each that is running may wait for ever.
void Workers::try_again() {
  std::unique_lock lock(mutex_);
  if (stopped_ || !is_short_handed()) return;
  lock.unlock();
  try_again_.start_in(kTryAgainAfter);
  hire();
}

bool Workers::hold(bool held) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(held_, held) && !held) {
    wake_.notify_all();
    try_again_.soon();
  }
  return idle_ < threads_.size();
}

void Workers::stop() {
  {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  tasks_.clear();
}

void Workers::work() {
  pthread_setname_np(pthread_self(), name_);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wake_.wait(lock, [this] { return stopped_ || (!held_ && !tasks_.empty()); });
    --idle_;
    if (stopped_) return;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    has_started_task_ = true;
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
}

}  // namespace pagelend
