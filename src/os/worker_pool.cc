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
/// A worker that has had no break for this long calls another.
constexpr Duration kFull = 250us;
/// That one leaves once it has been idle for this much longer than it has worked.
constexpr Duration kNeedless = 50us;

Time clock_now() { return Time::clock::now(); }

}  // namespace

WorkerPool::WorkerPool(Crowding& crowding)
    : crowding_(crowding), most_(std::min(usable_cores() / kCoresForEachWorker, kMost)) {}

void WorkerPool::add(Queue& queue) {
  stop();
  queues_.push_back(&queue);
}

void WorkerPool::remove(Queue& queue) {
  stop();
  std::erase(queues_, &queue);
}

bool WorkerPool::takes(Duration cost, bool awaited) {
  (awaited ? awaited_ : unawaited_).add(cost);
  const bool taken =
      duty_.load(std::memory_order_relaxed) >= (awaited ? Duty::polling : Duty::napping);
  is_unfinished_ |= taken;
  return taken;
}

bool WorkerPool::tend(Time now) {
  if (!is_attended(now)) {
    for (size_t turn = 0; run_any(turn); ++turn) {
      const Time later = clock_now();
      if (later > now + kLongestHelp || is_attended(later)) break;
    }
  }
  if (!is_fixed_) review(now);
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

void WorkerPool::review(Time now) {
  const bool many_wait = awaited_.is_high(now);
  const bool much_flows = unawaited_.is_high(now);
  Duty duty = Duty::off;
  if (many_wait && crowding_.spare_cores(now) >= 1) {
    duty = Duty::polling;
  } else if (much_flows && !crowding_.is_crowded(now)) {
    duty = Duty::napping;
  }
  const size_t hired = hired_.load(std::memory_order_relaxed);
  if (duty != Duty::off && (hired == 0 || workers_.at(hired - 1).called != 0)) hire();
  if (most_ == 0) duty = Duty::off;
  if (duty_.load(std::memory_order_relaxed) != duty) duty_ = duty;
  if (duty != Duty::off) call(0);
}

bool WorkerPool::is_attended(Time now) const {
  return on_duty() && std::ranges::any_of(workers_, [now](const Worker& worker) {
           return worker.called != 0 && worker.seen.load() + kStalled > now;
         });
}

void WorkerPool::fix_size(size_t workers, bool stalled) {
  stop();
  is_fixed_ = true;
  regulars_ = most_ = stalled ? 0 : workers;
  duty_ = workers > 0 ? Duty::polling : Duty::off;
  for (size_t number = 0; number < most_; ++number) {
    hire();
    call(number);
  }
}

void WorkerPool::hire() {
  const size_t number = hired_;
  if (number == most_) return;
  try {
    workers_.at(number).thread =
        std::jthread([this, number](const std::stop_token& stop) { work(number, stop); });
    ++hired_;
  } catch (const std::system_error&) {
    most_ = number;  // The node may have no more threads.
  }
}

void WorkerPool::call(size_t number) {
  std::atomic<uint32_t>& called = workers_.at(number).called;
  if (called == 0 && called.exchange(1) == 0) called.notify_one();
}

void WorkerPool::stop() {
  duty_ = Duty::off;
  hired_ = 0;
  for (Worker& worker : workers_) worker.thread.request_stop();
  for (size_t number = 0; number < kMost; ++number) call(number);
  for (Worker& worker : workers_) worker.thread = {};
  for (Worker& worker : workers_) worker.called = 0;
}

bool WorkerPool::run_any(size_t first) {
  for (size_t i = 0; i < queues_.size(); ++i) {
    Queue& queue = *queues_[(first + i) % queues_.size()];
    if (queue.has_work() && queue.run_one()) return true;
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
  std::atomic<uint32_t>& called = workers_.at(number).called;
  while (!stop.stop_requested()) {
    called.wait(0);
    serve(number, stop);
    called = 0;
  }
}

void WorkerPool::serve(size_t number, const std::stop_token& stop) {
  Time last = clock_now();
  Time last_break = last;
  Duration credit = kNeedless;
  for (size_t turn = number; on_duty() && !stop.stop_requested(); ++turn) {
    workers_.at(number).seen.store(last, std::memory_order_relaxed);
    const bool worked = run_any(turn);
    if (!worked) {
      number < regulars_&& duty_ == Duty::napping ? std::this_thread::sleep_for(kNap)
                                                  : std::this_thread::yield();
    }
    const Time before = std::exchange(last, clock_now());
    credit = std::min(worked ? credit + (last - before) : credit - (last - before), kNeedless);
    if (credit < 0ns && number >= regulars_) return;
    if (worked && last - last_break < kFull) continue;
    last_break = last;
    if (worked && number + 1 < hired_) call(number + 1);
  }
}

}  // namespace pagelend
