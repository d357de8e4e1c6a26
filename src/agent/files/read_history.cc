#include "agent/files/read_history.h"

#include <sys/mman.h>
#include <algorithm>

#include <array>
#include <mutex>
#include <utility>

#include "agent/base/system.h"

namespace pagelend::agent {
namespace {

constexpr uint64_t kRuns = 16384;
/// A range is joined only with so many of the latest.
constexpr int kRecentRuns = 64;

constinit Lock pool;
constinit uint64_t first_free = 0;
constinit uint64_t last_used = 0;

/// It is never zero, so a change to any one word shows.
uint64_t weight_of(uint64_t offset) { return mixed(0xd6e8feb86659fd93U, offset / 8) | 1U; }

/// Another thread may fork between any two stores.
void order_for_fork() { std::atomic_signal_fence(std::memory_order_seq_cst); }

}  // namespace

// The kernel would choose a gap that the program has just made, and may have plans for.
long map_far_away(size_t bytes, int sharing) {
  static constinit std::atomic<uintptr_t> next = 0x4a7e'0000'0000;
  return sys(SYS_mmap, next.fetch_add(round_up(bytes, kOsPageBytes)), bytes, PROT_READ | PROT_WRITE,
             sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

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

ReadHistory::Run* ReadHistory::at(uint64_t number) {
  static constinit std::array<Run, kRuns> runs{};
  return number == 0 ? nullptr : &runs[number];
}

uint64_t ReadHistory::take_run() {
  const std::scoped_lock lock(pool);
  if (first_free == 0) return last_used + 1 < kRuns ? ++last_used : 0;
  const uint64_t number = first_free;
  first_free = at(number)->next;
  return number;
}

uint64_t ReadHistory::free_run(uint64_t number) {
  const std::scoped_lock lock(pool);
  const uint64_t next = at(number)->next;
  at(number)->next = first_free;
  order_for_fork();
  first_free = number;
  return next;
}

void ReadHistory::change(uint64_t& word, uint64_t value, Digest digest) {
  change_ = {nullptr, value, sum_ + digest};
  order_for_fork();
  change_.word = &word;
  finish_change();
}

void ReadHistory::finish_change() {
  order_for_fork();
  *change_.word = change_.value;
  sum_ = change_.sum;
  order_for_fork();
  change_.word = nullptr;
}

// Ranges that only overlap stay apart, and their common bytes count twice.
bool ReadHistory::add(uint64_t start, uint64_t end, Digest digest) {
  Run* neighbour = nullptr;
  int left = kRecentRuns;
  for (Run* run = at(newest_); run != nullptr && left-- > 0; run = at(run->next)) {
    if (run->start <= start && end <= run->end) return true;
    if (run->end == start || run->start == end) neighbour = run;
  }
  if (neighbour != nullptr) {
    neighbour->end == start ? change(neighbour->end, end, digest)
                            : change(neighbour->start, start, digest);
    return true;
  }
  const uint64_t number = take_run();
  if (number == 0) return false;
  *at(number) = {start, end, newest_};
  change(newest_, number, digest);
  return true;
}

uint64_t ReadHistory::end_of_known(uint64_t start, uint64_t end) const {
  for (uint64_t before = end; start < end && start != std::exchange(before, start);) {
    int left = kRecentRuns;
    for (const Run* run = at(newest_); run != nullptr && left-- > 0; run = at(run->next)) {
      if (run->start <= start) start = std::max(start, run->end);
    }
    while (blocks_ != nullptr && start < end && has_block(start / kBlockBytes))
      start = round_up(start + 1, kBlockBytes);
  }
  return start;
}

bool ReadHistory::lacks_block(uint64_t block, uint64_t file_bytes) {
  if (blocks_ == nullptr && !has_gaps_) {
    file_bytes_ = file_bytes;
    const long address = map_far_away(bytes_of_blocks(), MAP_PRIVATE);
    has_gaps_ = failed(address);
    if (!has_gaps_) blocks_ = reinterpret_cast<uint64_t*>(address);
  }
  return blocks_ != nullptr && !has_block(block);
}

void ReadHistory::add_block(uint64_t block, Digest digest) {
  change(blocks_[block / 64], blocks_[block / 64] | uint64_t{1} << block % 64, digest);
}

void ReadHistory::clear() {
  ReadHistory old = std::exchange(*this, {});
  order_for_fork();
  while (old.newest_ != 0) old.newest_ = free_run(old.newest_);
  if (old.blocks_ != nullptr) sys(SYS_munmap, old.blocks_, old.bytes_of_blocks());
}

void ReadHistory::inherit() {
  pool.unlock();
  if (change_.word != nullptr) finish_change();
}

}  // namespace pagelend::agent
