#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include "os/cache_line.h"

namespace pagelend {

/// Tasks that the loop posts, any thread runs, and the loop then collects. It takes no lock and
/// allocates nothing, and a task's storage is reused as it was left. Only `take` and `finish` may
/// be called from other threads than the loop's.
template <class Task, size_t kSlots>
class WorkRing {
 public:
  /// The task that `post` would hand out, or null if the ring is full.
  Task* vacancy() { return posted_ - collected_ < kSlots ? &slot(posted_) : nullptr; }
  void post() {
    published_.store(++posted_, std::memory_order_release);
    // Another core had the next slot last.
    const auto* next = reinterpret_cast<const char*>(&slot(posted_ + 1));
    for (size_t at = 0; at < sizeof(Slot); at += kCacheLine) __builtin_prefetch(next + at, 1);
  }

  bool has_waiting() const {
    return taken_.load(std::memory_order_relaxed) < published_.load(std::memory_order_relaxed);
  }
  /// The oldest task that nobody has taken, or null.
  Task* take() {
    Task* task = nullptr;
    take({&task, 1});
    return task;
  }
  /// The same for as many as fit.
  std::span<Task*> take(std::span<Task*> room) {
    uint64_t next = taken_.load(std::memory_order_relaxed);
    uint64_t end = 0;
    do {
      end = std::min(published_.load(std::memory_order_acquire), next + room.size());
      if (end <= next) return {};
    } while (!taken_.compare_exchange_weak(next, end, std::memory_order_relaxed));
    room = room.first(end - next);
    for (Task*& task : room) task = &slot(next++);
    return room;
  }
  /// Gives a taken task back to the loop.
  void finish(Task& task) {
    static_cast<Slot&>(task).finished.store(true, std::memory_order_release);
  }

  /// Shows each finished task to `use`, which may post others, until that returns true for it.
  template <class Use>
  void collect(Use use) {
    if (empty()) return;
    const uint64_t taken = taken_.load(std::memory_order_relaxed);
    for (uint64_t at = collected_; at < taken; ++at) {
      if (at + 2 < taken) __builtin_prefetch(&slot(at + 2).finished, 1);
      Slot& each = slot(at);
      if (!each.finished.load(std::memory_order_acquire)) continue;
      each.finished.store(false, std::memory_order_relaxed);
      each.spent = use(static_cast<Task&>(each));
      if (!each.spent) each.finished.store(true, std::memory_order_relaxed);
    }
    for (; !empty() && slot(collected_).spent; ++collected_) slot(collected_).spent = false;
  }
  /// Whether every task has been collected.
  bool empty() const { return collected_ == posted_; }
  /// The first that has not, if there is one.
  const Task& oldest() { return slot(collected_); }

 private:
  struct alignas(kCacheLine) Slot : Task {
    std::atomic<bool> finished = false;
    bool spent = false;
  };

  Slot& slot(uint64_t number) { return slots_.at(number % kSlots); }

  std::array<Slot, kSlots> slots_;
  uint64_t posted_ = 0;
  uint64_t collected_ = 0;
  alignas(kCacheLine) std::atomic<uint64_t> published_ = 0;
  alignas(kCacheLine) std::atomic<uint64_t> taken_ = 0;
};

}  // namespace pagelend
