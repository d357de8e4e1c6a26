// This file is compiled for general registers only, since stubs save no others. Clang cannot read
// the standard headers in that mode, and gets a flag with the same effect instead.
#ifndef __clang__
#pragma GCC target("general-regs-only")
#endif

#include "agent/lines/line_reader.h"

#include "agent/process.h"

namespace pagelend::agent {
namespace {

using lines::kLineBits;
using lines::kLineBytes;
using lines::LineCache;
using lines::Seat;
using lines::Seats;
using lines::StubFrame;

/// The node gives up a little sooner, unless it has stopped. A fault may still help then.
constexpr timespec kLongestWait{.tv_nsec = 32'000'000};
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

// The tag is checked last. The node withdraws lines before it sets `is_current` again, and the
// agent unmaps the window before a new daemon clears `resuming`. A child of a raw fork has no
// `control`.
bool copy_from_cache(std::byte* to, Range from) {
  const lines::Window& window = line_reader.window();
  const LineCache& cache = window.cache;
  const uint64_t line = from.start >> kLineBits;
  if (!LineCache::can_have(line)) return false;
  const size_t set = LineCache::set_of(line, cache.lines.load(std::memory_order_relaxed));
  for (size_t way = set; way < set + LineCache::kWays; ++way) {
    const uint64_t tag = cache.tags[way];
    if (tag >> LineCache::kTurnBits != line) continue;
    copy_words(to, &cache.bytes[way][from.start % kLineBytes], from.bytes());
    if (way == set) count_use(set, tag);
    std::atomic_thread_fence(std::memory_order_acquire);
    for (int spins = 0; window.is_current == 0; ++spins) {
      if (spins == kSpinsForCurrent) return false;
      __builtin_ia32_pause();
    }
    return line_reader.is_mapped() != 0 && process->control->resuming == 0 &&
           cache.tags[way] == tag;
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
  seat->wait = Seat::Wait::awake;
  Seats& seats = line_reader.seats();
  seats.rung.set(seat - seats.seats.data());
  if (!is_heard()) return;
  auto awake = Seat::Wait::awake;
  seat->wait.compare_exchange_strong(awake, Seat::Wait::asleep);
  while (seat->wait == Seat::Wait::asleep) {
    const long woken = sys(SYS_futex, &seat->wait, FUTEX_WAIT, Seat::Wait::asleep, &kLongestWait);
    if (woken != -EINTR || line_reader.is_mapped() == 0) return;
  }
}

}  // namespace

constinit LineReader line_reader{};

void Barred::add(Range range) {
  const size_t place = count++;
  if (place >= entries.size()) return;
  entries[place].start = range.start;
  entries[place].end = range.end;
}

bool Barred::overlaps(Range range) const {
  const size_t known = count;
  for (size_t i = 0; i < known; ++i) {
    if (i == entries.size() || entries[i].overlaps(range)) return true;
  }
  return false;
}

[[gnu::flatten]] bool use_lines(StubFrame& frame, uintptr_t address, size_t bytes) {
  const Range whole{address, address + bytes};
  if (line_reader.unreadable.overlaps(whole) || process->lines.is_being_replaced(whole))
    return false;
  std::byte* to = frame.operand.data();
  for (Range part{whole.start, whole.start}; part.end < whole.end; to += part.bytes()) {
    part = whole.within({part.end, round_down(part.end, kLineBytes) + kLineBytes});
    if (copy_from_cache(to, part)) continue;
    wait_for_line(frame.registers, part.start);
    if (!copy_from_cache(to, part)) return false;
  }
  return !whole.empty();
}

}  // namespace pagelend::agent
