#include "os/worker_pool.h"

#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "os/time_slice.h"

namespace pagelend {
namespace {

/// A worker is of no use without cores for the loop and a job beside it.
constexpr size_t kCoresForEachWorker = 3;
/// Workers that have looked for no task for this long have lost their cores.
constexpr Duration kStalled = 4 * WorkerPool::kNap;
/// The loop then works in their place, for at most this long in a turn.
constexpr Duration kLongestHelp = 500us;
/// Each nap costs as much as two pages, and one worker that looks often is enough.
constexpr Duration kLongNap = 3 * WorkerPool::kNap;
/// Workers come for more than this much of a core, and poll for this much that is awaited.
constexpr int kBearablePercent = 16;
constexpr int kBearableAwaitedPercent = 2;
/// Their number is reviewed at this interval. It grows once they are busy for the first part of
/// their time, and shrinks if one fewer would be busy for less than the second.
constexpr Duration kShift = 4ms;
constexpr double kBusy = 0.75;
constexpr double kEasy = 0.55;

Time clock_now() { return Time::clock::now(); }

}  // namespace

WorkerPool::WorkerPool(Crowding& crowding)
    : crowding_(crowding),
      most_(std::min(usable_cores() / kCoresForEachWorker, kMost)),
      all_(kBearablePercent),
      awaited_(kBearableAwaitedPercent) {}

void WorkerPool::add(Queue& queue) {
  stop();
  queues_.push_back(&queue);
}

void WorkerPool::remove(Queue& queue) {
  stop();
  std::erase(queues_, &queue);
}

bool WorkerPool::takes(Duration cost, bool awaited) {
  // Handing a task over delays it, the more so if the worker naps.
  const int discount = crowding_.is_quiet(counted_) ? 2 : 8;
  all_.add(awaited ? cost / discount : cost);
  if (awaited) awaited_.add(cost);
  is_unfinished_ |= on_duty();
  return on_duty();
}

bool WorkerPool::tend(Time now) {
  if (!is_attended(now)) {
    for (size_t turn = 0; run_any(turn, true); ++turn) {
      const Time later = clock_now();
      if (later > now + kLongestHelp || is_attended(later)) break;
    }
  }
  review(now);
  is_unfinished_ = false;
  for (Queue* queue : queues_) {
    if (queue->collect()) is_unfinished_ = true;
  }
  return is_unfinished_;
}

Duration WorkerPool::longest_sleep() const {
  if (duty_.load(std::memory_order_relaxed) == Duty::polling) return 0ns;
  return on_duty() || is_unfinished_ ? kNap : Duration::max();
}

uint64_t WorkerPool::tasks() const {
  uint64_t tasks = 0;
  for (const Worker& worker : workers_) tasks += worker.tasks;
  return tasks;
}

void WorkerPool::review(Time now) {
  const bool many_wait = awaited_.is_high(now);
  Duty duty = Duty::off;
  if (fixed_size_) {
    if (fixed_size_ > 0U) duty = Duty::napping;
  } else if (all_.is_high(now) && most_ > 0 && !crowding_.is_crowded(now)) {
    duty = many_wait && crowding_.is_quiet(now) ? Duty::polling : Duty::napping;
  }
  if (duty_.load(std::memory_order_relaxed) != duty) duty_ = duty;
  call(duty == Duty::off ? 0 : workers_needed(now));
}

size_t WorkerPool::workers_needed(Time now) {
  if (fixed_size_) return most_;
  const size_t called = called_;
  if (called > 0 && now < counted_ + kShift) return called;
  Duration worked{};
  for (const Worker& worker : workers_) worked += worker.worked;
  const double cores =
      1.0 * (worked - std::exchange(worked_, worked)) / (now - std::exchange(counted_, now));
  if (called == 0 || cores > kBusy * static_cast<double>(called))
    return std::min(called + 1, most_);
  return cores < kEasy * static_cast<double>(called - 1) ? called - 1 : called;
}

bool WorkerPool::is_attended(Time now) {
  if (now >= attended_until_) {
    for (const Worker& worker : std::span(workers_).first(called_))
      attended_until_ = std::max(attended_until_, worker.seen.load() + kStalled);
  }
  return on_duty() && now < attended_until_;
}

void WorkerPool::fix_size(size_t workers, bool stalled) {
  stop();
  fixed_size_ = workers;
  most_ = stalled ? 0 : std::min(workers, kMost);
  attended_until_ = {};
  review(clock_now());
}

void WorkerPool::call(size_t workers) {
  size_t called = called_.load(std::memory_order_relaxed);
  if (called == workers) return;
  try {
    for (; called < workers; ++called) {
      std::jthread& thread = workers_.at(called).thread;
      if (!thread.joinable())
        thread = std::jthread([this, called](const std::stop_token& stop) { work(called, stop); });
    }
  } catch (const std::system_error&) {
    most_ = workers = called;  // The node may have no more threads.
  }
  if (called_.exchange(workers) < workers) called_.notify_all();
}

void WorkerPool::stop() {
  duty_ = Duty::off;
  for (Worker& worker : workers_) worker.thread.request_stop();
  called_ = kMost + 1;
  called_.notify_all();
  for (Worker& worker : workers_) worker.thread = {};
  called_ = 0;
}

bool WorkerPool::run_any(size_t first, bool stands_in) {
  for (size_t i = 0; i < queues_.size(); ++i) {
    Queue& queue = *queues_[(first + i) % queues_.size()];
    if (queue.has_work() && (stands_in || !queue.is_staffed()) && queue.run_one()) return true;
  }
  return false;
}

void WorkerPool::work(size_t number, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "pagelend-worker");
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  prctl(PR_SET_TIMERSLACK, 1UL);
  ask_for_short_time_slices();
  for (size_t turn = number; !stop.stop_requested(); ++turn) {
    const uint32_t called = called_;
    number < called ? take_turn(workers_.at(number), turn) : called_.wait(called);
  }
}

void WorkerPool::take_turn(Worker& worker, size_t turn) {
  constexpr auto kAlone = std::memory_order_relaxed;
  const Time start = clock_now();
  worker.seen.store(start, kAlone);
  if (run_any(turn, false)) {
    worker.worked.store(worker.worked.load(kAlone) + (clock_now() - start), kAlone);
    worker.tasks.store(worker.tasks.load(kAlone) + 1, kAlone);
  } else if (duty_ == Duty::polling) {
    std::this_thread::yield();
  } else {
    std::this_thread::sleep_for(&worker == workers_.data() ? kNap : kLongNap);
  }
}

}  // namespace pagelend
