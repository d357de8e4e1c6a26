#include "ahead/scout_pool.h"

#include <algorithm>

#include "os/cores.h"

namespace pagelend::ahead {
namespace {

constexpr ptrdiff_t kScoutPages = kScoutDataBytes / kPageBytes;
/// A node has at most one scout for this many of its pages.
constexpr size_t kPagesPerScout = 40 * kScoutPages;
/// A thread that waits for pages needs no core, so a job may have more threads than there are
/// cores.
constexpr size_t kScoutsPerCore = 2;
/// The kernel counts idle time in steps of a fifth of this.
constexpr Duration kSampleInterval = 50ms;

}  // namespace

ScoutPool::ScoutPool(EventLoop& loop, Memory& memory, ResidentSet& resident)
    : loop_(loop),
      memory_(memory),
      resident_(resident),
      program_(std::filesystem::read_symlink("/proc/self/exe").replace_filename("pagelend-scout")),
      max_scouts_(
          std::min<size_t>(memory.limit() / kPagesPerScout, kScoutsPerCore * usable_cores())),
      cores_(static_cast<int64_t>(online_cores())) {}

void ScoutPool::sample_load() {
  const Time now = loop_.timers().now();
  if (now - sampled_at_ < kSampleInterval) return;
  const Duration all = (now - std::exchange(sampled_at_, now)) * cores_;
  const Duration idle_before = std::exchange(idle_, idle_time_of_machine());
  const double load = std::clamp(1 - 1.0 * (idle_ - idle_before) / all, 0.0, 1.0);
  allowance_.load += (load - allowance_.load) / 2;
}

ScoutPool::Seat::Seat(ScoutPool& pool) : pool_(pool) {
  ++pool_.scouts_;
  pool_.share_out();
  pool_.resident_.add_fixed(kScoutPages);
  pool_.memory_.charge(kScoutPages, [&memory = pool_.memory_, weak = std::weak_ptr(charged_)] {
    const auto charged = weak.lock();
    charged ? void(*charged = true) : memory.release(kScoutPages);
  });
}

ScoutPool::Seat::~Seat() {
  --pool_.scouts_;
  pool_.share_out();
  pool_.resident_.add_fixed(-kScoutPages);
  if (ready()) pool_.memory_.release(kScoutPages);
}

void ScoutPool::share_out() {
  const size_t shares = std::max<size_t>(scouts_, 1);
  allowance_.depth = std::clamp<size_t>(memory_.tuning().scout_lead / shares, Allowance::kMinDepth,
                                        Allowance::kMaxDepth);
  const size_t windows = std::max(memory_.tuning().scout_fetches, Allowance::kMaxWindow);
  allowance_.window = std::clamp(windows / shares, Allowance::kMinWindow, Allowance::kMaxWindow);
}

}  // namespace pagelend::ahead
