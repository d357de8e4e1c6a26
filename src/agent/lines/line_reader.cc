// This file is compiled for general registers only, since stubs save no others. Clang cannot read
// the standard headers in that mode, and gets a flag with the same effect instead.
#ifndef __clang__
#pragma GCC target("general-regs-only")
#endif

#include "agent/lines/line_reader.h"

#include "agent/process.h"

namespace pagelend::agent {
namespace {

using lines::Edit;
using lines::kLineBits;
using lines::kLineBytes;
using lines::LineCache;
using lines::Seat;
using lines::Seats;
using lines::StubFrame;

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

/// Puts a way's edits on top of a copy of its bytes. It leaves in the frame the edit through which
/// the first word can be changed, or none. False if the edits are sealed, or if the load spans
/// words and one is edited, since it could not read them at one instant.
bool apply_edits(StubFrame& frame, std::byte* to, Range from, size_t way, uint64_t tag) {
  const uint64_t blank = Edit::blank(tag, LineCache::kTurnBits);
  const uint64_t used = blank | Edit::kUsed;
  const uint64_t first = used | from.start % kLineBytes / Edit::kWordBytes;
  const uint64_t last = used | (from.end - 1) % kLineBytes / Edit::kWordBytes;
  for (Edit& edit : line_reader.seats().edits[way]) {
    const uint64_t head = edit.head;
    const bool is_ours = first <= head && head <= last;
    if (!is_ours && (head & ~Edit::kPlaceMask) == used) continue;
    // A daemon that takes over cannot clear the tag.
    if ((head & ~Edit::kPlaceMask) == (used | Edit::kSealed) || head == (blank | Edit::kSealed))
      return false;
    if (!is_ours && head != blank) break;
    frame.edit = &edit;
    frame.head = head;
    frame.value = edit.value;
    if (!is_ours) break;
    const uint64_t bytes = frame.value >> from.start % Edit::kWordBytes * 8;
    copy_words(to, &bytes, sizeof bytes);
    return first == last;
  }
  return true;
}

// The tag is checked last. The node withdraws lines before it sets `is_current` again, and the
// agent unmaps the window before a new daemon clears `resuming`. A child of a raw fork has no
// `control`.
bool copy_from_cache(StubFrame& frame, std::byte* to, Range from) {
  const lines::Window& window = line_reader.window();
  const LineCache& cache = window.cache;
  const uint64_t line = from.start >> kLineBits;
  const size_t set = LineCache::set_of(line, cache.lines.load(std::memory_order_relaxed));
  for (size_t way = set; way < set + LineCache::kWays; ++way) {
    const uint64_t tag = cache.tags[way];
    if (tag >> LineCache::kTurnBits != line || tag == 0) continue;
    copy_words(to, &cache.bytes[way][from.start % kLineBytes], from.bytes());
    frame.edit = nullptr;
    if (cache.takes_edits != 0 && !apply_edits(frame, to, from, way, tag)) return false;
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

bool load(StubFrame& frame, std::byte* to, Range whole) {
  if (line_reader.unreadable.overlaps(whole) || process->lines.is_being_replaced(whole))
    return false;
  for (Range part{whole.start, whole.start}; part.end < whole.end; to += part.bytes()) {
    part = whole.within({part.end, round_down(part.end, kLineBytes) + kLineBytes});
    if (copy_from_cache(frame, to, part)) continue;
    wait_for_line(frame.registers, part.start);
    if (!copy_from_cache(frame, to, part)) return false;
  }
  return !whole.empty();
}

// A fork copies the present pages at once, and the node collects edits for the child a little
// later. So none may begin in between.
bool begin_store(StubFrame& frame, Range store) {
  const uintptr_t start = round_down(store.start, Edit::kWordBytes);
  const Range word{start, start + Edit::kWordBytes};
  if (store.end > word.end || line_reader.unwritable.overlaps(word) || process->forks != 0 ||
      !load(frame, reinterpret_cast<std::byte*>(&frame.word), word) || frame.edit == nullptr) {
    return false;
  }
  frame.address = store.start;
  const uint64_t operand = frame.word >> (store.start - start) * 8;
  copy_words(&frame.operand, &operand, sizeof operand);
  return true;
}

bool end_store(StubFrame& frame, size_t bytes) {
  uint64_t operand = 0;
  copy_words(&operand, &frame.operand, sizeof operand);
  const size_t shift = frame.address % Edit::kWordBytes * 8;
  const uint64_t mask = ~uint64_t{0} >> (64 - 8 * bytes) << shift;
  const uint64_t head = frame.head | Edit::kUsed | frame.address % kLineBytes / Edit::kWordBytes;
  const uint64_t value = (frame.word & ~mask) | (operand << shift & mask);
  if (line_reader.is_mapped() == 0) return false;
  bool is_swapped = false;
  asm volatile("lock cmpxchg16b %1"
               : "=@ccz"(is_swapped), "+m"(*frame.edit), "+a"(frame.head), "+d"(frame.value)
               : "b"(head), "c"(value)
               : "memory");
  return is_swapped;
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

[[gnu::flatten]] bool use_lines(StubFrame& frame, uintptr_t address, size_t bytes,
                                lines::Access access) {
  if (access == lines::Access::end_store) return end_store(frame, bytes);
  const Range operand{address, address + bytes};
  return access == lines::Access::load ? load(frame, frame.operand.data(), operand)
                                       : begin_store(frame, operand);
}

}  // namespace pagelend::agent
