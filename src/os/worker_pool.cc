#include "os/worker_pool.h"

#include <algorithm>
#include <csignal>
#include <utility>

namespace pagelend {
namespace {

/// A burst of work that is shorter than this is not worth a worker.
constexpr Duration kReviewInterval = 8ms;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

void WorkerPool::add(Queue& queue) {
  stop();
  queues_.push_back(&queue);
}

void WorkerPool::remove(Queue& queue) {
  stop();
  std::erase(queues_, &queue);
}

bool WorkerPool::collect() {
  bool unfinished = false;
  for (Queue* queue : queues_) unfinished |= queue->collect();
  return unfinished || on_duty();
}

void WorkerPool::help() {
  if (on_duty() && !is_stalled_) return;
  const Duration spent = run_any(0);
  carried_by_loop_ += spent;
  busy_ += spent;
}

void WorkerPool::review(Time now, Duration busy) {
  busy_ += busy;
  if (now - reviewed_ < kReviewInterval || is_fixed_) return;
  const std::chrono::duration<double> length = now - std::exchange(reviewed_, now);
  NodeLoad load{.deciding = (std::exchange(busy_, {}) - carried_by_loop_) / length};
  Duration carried = std::exchange(carried_by_loop_, {});
  for (Worker& worker : workers_) carried += Duration(worker.carried_ns.exchange(0));
  load.carrying = carried / length;
  load.progress = static_cast<double>(std::exchange(progress_, 0)) / length.count();
  // A node that has carried nothing need not look for a core.
  if (carried > 0ns) load.spare_cores = crowding_.spare_cores(now);
  resize(count_.review(load));
}

void WorkerPool::fix_size(size_t workers, bool stalled) {
  stop();
  is_fixed_ = true;
  is_stalled_ = stalled;
  resize(workers);
}

void WorkerPool::resize(size_t workers) {
  if (workers == on_duty_ || on_duty_.exchange(static_cast<uint32_t>(workers)) > workers) return;
  on_duty_.notify_all();
  for (size_t number = 0; number < workers && !is_stalled_; ++number) {
    std::jthread& thread = workers_.at(number).thread;
    if (thread.joinable()) continue;
    try {
      thread = std::jthread([this, number](const std::stop_token& stop) { work(number, stop); });
    } catch (const std::system_error&) {
      on_duty_ = static_cast<uint32_t>(number);  // The node may have no more threads.
      return;
    }
  }
}

void WorkerPool::stop() {
  for (Worker& worker : workers_) worker.thread.request_stop();
  on_duty_ = WorkerCount::kMost + 1;
  on_duty_.notify_all();
  for (Worker& worker : workers_) worker.thread = {};
  on_duty_ = 0;
}

Duration WorkerPool::run_any(size_t first) {
  for (size_t i = 0; i < queues_.size(); ++i) {
    Queue& queue = *queues_[(first + i) % queues_.size()];
    if (!queue.has_work()) continue;
    if (const Time began = now(); queue.run_one()) return now() - began;
  }
  return 0ns;
}

void WorkerPool::work(size_t number, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "pagelend-worker");
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  for (size_t turn = number; !stop.stop_requested(); ++turn) {
    if (const uint32_t on_duty = on_duty_; number >= on_duty) {
      on_duty_.wait(on_duty);
    } else if (const Duration spent = run_any(turn); spent > 0ns) {
      workers_.at(number).carried_ns += spent.count();
    } else {
      std::this_thread::yield();
    }
  }
}

}  // namespace pagelend
