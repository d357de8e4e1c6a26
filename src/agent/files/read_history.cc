#include "agent/files/read_history.h"

#include <algorithm>
#include <array>
#include <mutex>

#include "agent/base/system.h"

namespace pagelend::agent {
namespace {

constexpr uint16_t kRuns = 16384;
/// A range is joined only with so many of the latest.
constexpr int kRecentRuns = 64;

constinit Lock pool;
constinit uint16_t first_free = 0;
constinit uint16_t last_used = 0;

/// It is never zero, so a change to any one word shows.
uint64_t weight_of(uint64_t offset) { return mixed(0xd6e8feb86659fd93U, offset / 8) | 1U; }

}  // namespace

Digest digest_of(std::span<const std::byte> bytes, uint64_t offset) {
  Digest sum = 0;
  size_t at = 0;
  const auto add_bytes = [&](size_t end) {
    for (; at < end; ++at) {
      const uint64_t word = std::to_integer<uint64_t>(bytes[at]) << 8 * ((offset + at) % 8);
      sum += Digest{word} * weight_of(offset + at);
    }
  };
  add_bytes(std::min(bytes.size(), -offset % 8));
  for (uint64_t word = 0; at + sizeof word <= bytes.size(); at += sizeof word) {
    __builtin_memcpy(&word, &bytes[at], sizeof word);
    sum += Digest{word} * weight_of(offset + at);
  }
  add_bytes(bytes.size());
  return sum;
}

ReadHistory::Run* ReadHistory::at(uint16_t number) {
  static constinit std::array<Run, kRuns> runs{};
  return number == 0 ? nullptr : &runs[number];
}

uint16_t ReadHistory::take_run() {
  const std::scoped_lock lock(pool);
  if (first_free == 0) return last_used + 1 < kRuns ? ++last_used : 0;
  const uint16_t number = first_free;
  first_free = at(number)->next;
  return number;
}

uint16_t ReadHistory::free_run(uint16_t number) {
  const std::scoped_lock lock(pool);
  const uint16_t next = at(number)->next;
  at(number)->next = first_free;
  // Another thread may fork in between.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  first_free = number;
  return next;
}

// Ranges that only overlap stay apart, and their common bytes count twice.
void ReadHistory::add(uint64_t start, uint64_t end, Digest digest) {
  if (has_gaps_) return;
  int left = kRecentRuns;
  for (const Run* run = at(newest_); run != nullptr && left-- > 0; run = at(run->next)) {
    if (run->start <= start && end <= run->end) return;
  }
  sum_ += digest;
  Run whole{start, newest_, end};
  left = kRecentRuns;
  for (Run* before = &whole; before->next != 0 && left-- > 0;) {
    Run& run = *at(before->next);
    if (run.end != whole.start && run.start != whole.end) {
      before = &run;
      continue;
    }
    whole.start = std::min<uint64_t>(whole.start, run.start);
    whole.end = std::max(whole.end, run.end);
    before->next = free_run(before->next);
  }
  if (newest_ = take_run(); newest_ != 0) return void(*at(newest_) = whole);
  newest_ = whole.next;
  clear();
  has_gaps_ = true;
}

void ReadHistory::clear() {
  while (newest_ != 0) newest_ = free_run(newest_);
  *this = {};
}

void ReadHistory::inherit(bool was_in_use) {
  pool.unlock();
  if (!was_in_use) return;
  newest_ = 0;
  has_gaps_ = true;
}

}  // namespace pagelend::agent
