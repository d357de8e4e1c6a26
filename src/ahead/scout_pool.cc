#include "ahead/scout_pool.h"

#include <algorithm>

#include "os/cores.h"

namespace pagelend::ahead {
namespace {

constexpr size_t kLeastPages = kScoutDataBytes / kPageBytes;
constexpr size_t kMostPages = 16 * kLeastPages;
/// A runner's tables lie in the job's memory, and are charged on top.
constexpr ptrdiff_t kTablePages = (256 << 10) / kPageBytes;
/// So is some of the scout's own heap and stack.
constexpr ptrdiff_t kExtraPages = kTablePages + (256 << 10) / kPageBytes;
/// All scouts together have at most this part of their node's memory.
constexpr size_t kShareDivisor = 40;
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
      max_scouts_(kScoutsPerCore * usable_cores()),
      cores_(static_cast<int64_t>(usable_cores())),
      is_in_cpuset_(usable_cores() < online_cores()) {}

void ScoutPool::sample_load() {
  const Time now = loop_.timers().now();
  if (now - sampled_at_ < kSampleInterval) return;
  const Duration all = (now - std::exchange(sampled_at_, now)) * cores_;
  const Duration idle_before =
      std::exchange(idle_, is_in_cpuset_ ? idle_time_of_usable_cores() : idle_time_of_machine());
  const double load = std::clamp(1 - 1.0 * (idle_ - idle_before) / all, 0.0, 1.0);
  allowance_.load += (load - allowance_.load) / 2;
}

bool ScoutPool::full() const {
  return scouts_ >= max_scouts_ || pages_ + kLeastPages > memory_.limit() / kShareDivisor;
}

// A process leaves some of what is free to the next.
ScoutPool::Seat::Seat(ScoutPool& pool, size_t threads) : pool_(pool) {
  const size_t all = pool.memory_.limit() / kShareDivisor;
  const size_t free = all - std::min(all, pool.pages_);
  pages_ = static_cast<ptrdiff_t>(
      std::clamp(std::min(all / (threads + 2), free / 3), kLeastPages, kMostPages));
  ++pool_.scouts_;
  pool_.pages_ += pages_;
  pool_.share_out();
  charge(pages_ + kExtraPages);
}

void ScoutPool::Seat::charge(ptrdiff_t pages) {
  pool_.resident_.add_fixed(pages);
  pool_.memory_.charge(pages, [&memory = pool_.memory_, pages, weak = std::weak_ptr(charged_)] {
    const auto charged = weak.lock();
    charged ? void(*charged += pages) : memory.release(pages);
  });
}

// Code that has been thrown away keeps its memory.
void ScoutPool::Seat::pay_for_code(size_t bytes) {
  const auto pages = static_cast<ptrdiff_t>(bytes / kPageBytes);
  if (pages > code_pages_) charge(pages - std::exchange(code_pages_, pages));
}

ScoutPool::Seat::~Seat() {
  --pool_.scouts_;
  pool_.pages_ -= pages_;
  pool_.share_out();
  pool_.resident_.add_fixed(-pages_ - kExtraPages - code_pages_);
  if (ready()) pool_.memory_.release(*charged_);
}

size_t ScoutPool::Seat::charged_bytes() const { return (pages_ + kExtraPages) * kPageBytes; }

void ScoutPool::share_out() {
  const size_t shares = std::max<size_t>(scouts_, 1);
  allowance_.depth = std::clamp<size_t>(memory_.tuning().scout_lead / shares, Allowance::kMinDepth,
                                        Allowance::kMaxDepth);
  const size_t windows = std::max(memory_.tuning().scout_fetches, Allowance::kMaxWindow);
  allowance_.window = std::clamp(windows / shares, Allowance::kMinWindow, Allowance::kMaxWindow);
}

}  // namespace pagelend::ahead
