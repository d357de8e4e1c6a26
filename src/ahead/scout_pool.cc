#include "ahead/scout_pool.h"

#include <algorithm>
#include <thread>

namespace pagelend::ahead {
namespace {

constexpr ptrdiff_t kScoutPages = kScoutDataBytes / kPageBytes;
/// A node has at most one scout for this many of its pages.
constexpr size_t kPagesPerScout = 40 * kScoutPages;
/// Guesses that await their use take at most this part of the memory. More would be evicted first.
constexpr size_t kLeadDivisor = 32;

}  // namespace

ScoutPool::ScoutPool(EventLoop& loop, Memory& memory, ResidentSet& resident)
    : loop_(loop),
      memory_(memory),
      resident_(resident),
      program_(std::filesystem::read_symlink("/proc/self/exe").replace_filename("pagelend-scout")),
      max_scouts_(std::min<size_t>(memory.limit() / kPagesPerScout,
                                   std::thread::hardware_concurrency() / 2)) {}

void ScoutPool::admit() {
  ++scouts_;
  resident_.add_fixed(kScoutPages);
  memory_.force_charge(kScoutPages);
  share_out();
}

void ScoutPool::dismiss() {
  --scouts_;
  resident_.add_fixed(-kScoutPages);
  memory_.release(kScoutPages);
  share_out();
}

void ScoutPool::share_out() {
  const size_t shares = std::max<size_t>(scouts_, 1);
  allowance_.depth = std::clamp<size_t>(memory_.limit() / kLeadDivisor / shares,
                                        Allowance::kMinDepth, Allowance::kMaxDepth);
  allowance_.window = std::max(Allowance::kMaxWindow / shares, Allowance::kMinWindow);
}

}  // namespace pagelend::ahead
