#include "agent/evicting/held_pages.h"

#include "agent/process.h"

namespace pagelend::agent {
namespace {

/// Pages that share a counter are kept together, which is safe. The count is prime, so that locks
/// at a regular stride do not keep every page at that stride. A counter takes memory once it is
/// used.
constexpr size_t kCounters = 65521;
std::atomic<uint32_t> holds[kCounters];
/// Most programs hold nothing, and their evictions need not touch the counters.
std::atomic<bool> is_used;

template <class Visit>
void each_counter(uintptr_t start, size_t bytes, Visit visit) {
  for (uintptr_t page = start / kOsPageBytes; page <= (start + bytes - 1) / kOsPageBytes; ++page) {
    visit(holds[page % kCounters]);
  }
}

}  // namespace

// A batch that starts after the count has risen sees it. One that started before is waited for.
void hold_pages(const void* start, size_t bytes) {
  if (process == nullptr) return;
  if (!is_used) {
    const Session no_fork_is_protecting;
    is_used = true;
  }
  each_counter(reinterpret_cast<uintptr_t>(start), bytes, [](auto& count) { ++count; });
  if (!process->layout.is_locked()) return;
  const SignalsBlocked signals;
  between_evictions([] { return 0; });
}

// The lock may have been taken in a way that the agent did not see, so a count stops at zero.
void release_pages(const void* start, size_t bytes) {
  each_counter(reinterpret_cast<uintptr_t>(start), bytes, [](auto& count) {
    for (uint32_t seen = count; seen > 0 && !count.compare_exchange_weak(seen, seen - 1);) {
    }
  });
}

bool has_held_pages() { return is_used; }

void keep_held_pages(std::span<job::Order> orders) {
  if (!is_used) return;
  for (job::Order& order : orders) {
    each_counter(order.range.start, order.range.bytes(), [&](const auto& count) {
      if (count > 0) order.leave_posted(job::Order::State::kept);
    });
  }
}

}  // namespace pagelend::agent
