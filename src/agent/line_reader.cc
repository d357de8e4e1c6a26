// This file is compiled for general registers only, since stubs save no others. Clang cannot read
// the standard headers in that mode, and gets a flag with the same effect instead.
#ifndef __clang__
#pragma GCC target("general-regs-only")
#endif

#include "agent/line_reader.h"

#include "agent/process.h"

namespace pagelend::agent {
namespace {

using lines::kLineBits;
using lines::kLineBytes;
using lines::LineCache;
using lines::Seat;
using lines::Seats;

/// The node answers much sooner, unless it has stopped.
constexpr timespec kLongestWait{.tv_nsec = 100'000'000};
/// The node takes a few microseconds to read its userfaultfd, and the cache is unusable meanwhile.
constexpr int kSpinsForCurrent = 200;
constexpr size_t kMaxSeatProbes = 16;

using Word [[gnu::may_alias, gnu::aligned(1)]] = uint64_t;

void copy_words(void* to, const void* from, size_t bytes) {
  for (size_t word = 0; word * sizeof(Word) < bytes; ++word) {
    static_cast<volatile Word*>(to)[word] = static_cast<const volatile Word*>(from)[word];
  }
}

void count_use(size_t set, uint64_t tag) {
  Seats& seats = line_reader.seats();
  std::atomic<uint16_t>& counted = seats.counted[set / LineCache::kWays];
  if (counted == static_cast<uint16_t>(tag)) return;
  counted.store(static_cast<uint16_t>(tag), std::memory_order_relaxed);
  seats.lines_used += LineCache::kWays;
}

// The node withdraws lines before it sets `is_current` again, so the tag is checked after that. A
// signal handler may have forked meanwhile, so the mapping is checked last.
bool copy_from_cache(std::byte* to, Range from) {
  const lines::Window& window = line_reader.window();
  const LineCache& cache = window.cache;
  const uint64_t line = from.start >> kLineBits;
  const size_t set = LineCache::set_of(line, cache.lines.load(std::memory_order_relaxed));
  for (size_t way = set; way < set + LineCache::kWays; ++way) {
    const uint64_t tag = cache.tags[way];
    if (tag >> LineCache::kTurnBits != line || tag == 0) continue;
    copy_words(to, &cache.bytes[way][from.start % kLineBytes], from.bytes());
    if (way == set) count_use(set, tag);
    std::atomic_thread_fence(std::memory_order_acquire);
    for (int spins = 0; window.is_current == 0; ++spins) {
      if (spins == kSpinsForCurrent) return false;
      __builtin_ia32_pause();
    }
    return cache.tags[way] == tag && line_reader.is_mapped() != 0 &&
           process->control->resuming == 0;
  }
  return false;
}

Seat* find_seat() {
  uint64_t self = 0;
  asm volatile("rdfsbase %0" : "=r"(self));
  const size_t first = self * 0x9e3779b97f4a7c15ULL >> 48U;
  for (size_t place = first; place < first + kMaxSeatProbes; ++place) {
    Seat& seat = line_reader.seats().seats[place % Seats::kCount];
    uint64_t owner = seat.owner;
    if (owner == self || (owner == 0 && seat.owner.compare_exchange_strong(owner, self))) {
      return &seat;
    }
  }
  return nullptr;
}

// The node looks at the seats once more after it has stopped listening.
void wait_for_line(const lines::Registers& registers, uintptr_t address) {
  const auto is_heard = [] {
    return line_reader.is_mapped() != 0 && line_reader.window().is_listening != 0;
  };
  Seat* seat = is_heard() ? find_seat() : nullptr;
  if (seat == nullptr) return;
  seat->thread = static_cast<int32_t>(sys(SYS_gettid));
  seat->address = address;
  copy_words(&seat->registers, &registers, sizeof registers);
  seat->is_waiting = 1;
  Seats& seats = line_reader.seats();
  const auto place = static_cast<size_t>(seat - seats.seats.data());
  seats.rung[place / 64] |= uint64_t{1} << place % 64;
  if (!is_heard()) return;
  while (seat->is_waiting != 0) {
    const long woken = sys(SYS_futex, &seat->is_waiting, FUTEX_WAIT, 1, &kLongestWait);
    if (woken != -EINTR || line_reader.is_mapped() == 0) return;
  }
}

}  // namespace

constinit LineReader line_reader{};

bool LineReader::bars(Range range) const {
  const size_t count = barred_count;
  for (size_t i = 0; i < count; ++i) {
    if (i == barred.size() || range.overlaps({barred[i].start, barred[i].end})) return true;
  }
  return false;
}

[[gnu::flatten]] bool read_from_lines(lines::StubFrame& frame, uintptr_t address, size_t bytes) {
  const Range load{address, address + bytes};
  if (line_reader.bars(load)) return false;
  for (Range part{address, address}; part.end < load.end;) {
    part = load.within({part.end, round_down(part.end, kLineBytes) + kLineBytes});
    std::byte* to = &frame.operand[part.start - address];
    if (copy_from_cache(to, part)) continue;
    wait_for_line(frame.registers, part.start);
    if (!copy_from_cache(to, part)) return false;
  }
  return !load.empty();
}

}  // namespace pagelend::agent
