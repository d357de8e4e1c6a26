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

bool Deputy::Slot::try_to_run() {
  State expected = State::waiting;
  if (state != expected || !state.compare_exchange_strong(expected, State::taken)) return false;
  task();
  state = State::free;
  return true;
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
  while (on_duty()) {
    Slot& slot = slots_.at(next_slot_++ % kSlots);
    slot.try_to_run();
    if (slot.state != Slot::State::free) continue;
    all_finished_ = false;
    slot.task = std::move(task);
    slot.state = Slot::State::waiting;
    return;
  }
  finish();
  const Time began = now();
  task();
  alone_.add(now() - began);
  if (alone_.review(now()) > kEnoughToStart) {
    duty_ = Duty::on;
    duty_.notify_one();
    if (!thread_.joinable()) thread_ = std::jthread([this] { work(); });
  }
}

bool Deputy::help() {
  if (all_finished_) return false;
  size_t oldest = next_slot_;
  return run_next(oldest);
}

void Deputy::finish() {
  if (std::exchange(all_finished_, true)) return;
  for (Slot& slot : slots_) {
    slot.try_to_run();
    slot.state == Slot::State::free ? void(slot.task = nullptr) : void(all_finished_ = false);
  }
}

bool Deputy::run_next(size_t& cursor) {
  for (size_t i = 0; i < kSlots; ++i) {
    if (slots_.at(cursor++ % kSlots).try_to_run()) return true;
  }
  return false;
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
      run_next(cursor) ? workload.add(now() - time) : _mm_pause();
    }
    Duty expected = Duty::on;
    duty_.compare_exchange_strong(expected, Duty::off);
    duty_.wait(Duty::off);
  }
}

}  // namespace pagelend
