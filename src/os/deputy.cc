#include "os/deputy.h"

#include <immintrin.h>

#include <utility>

#include "os/crowding.h"

namespace pagelend {
namespace {

constexpr Duration kReviewInterval = 4ms;
/// Parts of a core that tasks take.
constexpr double kEnoughToStart = 0.35;
constexpr double kEnoughToGoOn = 0.3;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

void Deputy::Workload::run(const Task& task) {
  const Time began = now();
  task();
  worked_ += now() - began;
}

std::optional<double> Deputy::Workload::review(Time now) {
  if (now - since_ < kReviewInterval) return std::nullopt;
  const std::chrono::duration<double> length = now - std::exchange(since_, now);
  return std::exchange(worked_, {}) / length;
}

Deputy::~Deputy() {
  duty_ = Duty::dismissed;
  duty_.notify_one();
  finish();
}

void Deputy::delegate(Task task) {
  if (on_duty()) {
    const std::unique_ptr<Task> older(
        slots_.at(next_slot_++ % kSlots)
            .exchange(std::make_unique<Task>(std::move(task)).release()));
    if (older) (*older)();
    return;
  }
  finish();
  alone_.run(task);
  if (alone_.review(now()) > kEnoughToStart) {
    duty_ = Duty::on;
    duty_.notify_one();
    if (!thread_.joinable()) thread_ = std::jthread([this] { work(); });
  }
}

bool Deputy::help() {
  size_t oldest = next_slot_;
  const std::unique_ptr<Task> task = take(oldest);
  if (task) (*task)();
  return task != nullptr;
}

void Deputy::finish() {
  while (help()) continue;
}

std::unique_ptr<Deputy::Task> Deputy::take(size_t& cursor) {
  for (size_t i = 0; i < kSlots; ++i) {
    std::atomic<Task*>& slot = slots_.at(cursor++ % kSlots);
    if (slot.load(std::memory_order_relaxed) == nullptr) continue;
    if (Task* task = slot.exchange(nullptr)) return std::unique_ptr<Task>(task);
  }
  return nullptr;
}

void Deputy::work() {
  pthread_setname_np(pthread_self(), "pagelend-deputy");
  Crowding crowding;
  size_t cursor = 0;
  while (duty_ != Duty::dismissed) {
    Workload workload(now());
    for (Time time = now();
         on_duty() && !crowding.crowded(time) && workload.review(time).value_or(1) >= kEnoughToGoOn;
         time = now()) {
      const std::unique_ptr<Task> task = take(cursor);
      task ? workload.run(*task) : _mm_pause();
    }
    Duty expected = Duty::on;
    duty_.compare_exchange_strong(expected, Duty::off);
    duty_.wait(Duty::off);
  }
}

}  // namespace pagelend
