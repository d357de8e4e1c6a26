#include "os/errands.h"

#include <immintrin.h>
#include <sched.h>

#include <algorithm>
#include <chrono>

namespace pagelend {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxRunners = 5;
constexpr size_t kCoresForRunner = 4;
/// About what it costs to wake a runner again.
constexpr auto kPolling = 15us;
/// A runner with this many errands waiting gets help.
constexpr uint32_t kBehind = 3;

size_t usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return static_cast<size_t>(CPU_COUNT(&cores));
}

}  // namespace

class Errands::Runner {
 public:
  ~Runner() {
    while (waiting() > 0) std::this_thread::yield();
    give({});
  }

  bool awake() const { return awake_.load(); }
  uint32_t waiting() const { return given_.load() - done_.load(); }
  bool full() const { return waiting() == ring_.size(); }

  void give(Errand errand) {
    ring_.at(given_.load() % ring_.size()) = std::move(errand);
    ++given_;
    if (!awake_.load() && !awake_.exchange(true)) awake_.notify_one();
  }

 private:
  void work() {
    for (;; ++done_) {
      await_errand();
      const Errand& errand = ring_.at(done_.load() % ring_.size());
      if (!errand) return;
      errand();
      ring_.at(done_.load() % ring_.size()) = nullptr;
    }
  }

  void await_errand() {
    const auto until = std::chrono::steady_clock::now() + kPolling;
    while (waiting() == 0 && std::chrono::steady_clock::now() < until) _mm_pause();
    while (waiting() == 0) {
      awake_ = false;
      if (waiting() == 0) awake_.wait(false);
      awake_ = true;
    }
  }

  std::array<Errand, 16> ring_;
  alignas(64) std::atomic<uint32_t> given_ = 0;
  alignas(64) std::atomic<uint32_t> done_ = 0;
  alignas(64) std::atomic<int> awake_ = true;
  std::jthread thread_{[this] { work(); }};
};

Errands::Errands() : max_runners_(std::min(usable_cores() / kCoresForRunner, kMaxRunners)) { if (getenv("RUNNERS")) max_runners_=atoi(getenv("RUNNERS")); }
Errands::~Errands() = default;

bool Errands::worthwhile() const {
  return (loop_busy_ && max_runners_ > 0) || std::ranges::any_of(runners_, &Runner::awake);
}

// The first runners are preferred, so that the last ones fall asleep as the load drops.
void Errands::run(Errand errand) {
  Runner* best = nullptr;
  for (const auto& runner : runners_) {
    if (!runner->awake()) continue;
    if (best == nullptr || runner->waiting() < best->waiting()) best = runner.get();
    if (best->waiting() < 2) break;
  }
  if (best == nullptr || best->waiting() >= kBehind) {
    const auto asleep = std::ranges::find_if_not(runners_, &Runner::awake);
    if (asleep != runners_.end()) {
      best = asleep->get();
    } else if (runners_.size() < max_runners_) {
      best = runners_.emplace_back(std::make_unique<Runner>()).get();
    }
  }
  best == nullptr || best->full() ? errand() : best->give(std::move(errand));
}

}  // namespace pagelend
