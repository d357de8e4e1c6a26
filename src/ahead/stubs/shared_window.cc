#include "ahead/stubs/shared_window.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <bit>

#include "core/base/check.h"

namespace pagelend::lines {
namespace {

using job::kOsPageBytes;

constexpr size_t kWays = LineCache::kWays;
constexpr uint64_t kTurns = uint64_t{1} << LineCache::kTurnBits;
constexpr Range kAddresses{0, uint64_t{1} << AbsenceMap::kAddressBits};
constexpr uint64_t kLeafBytes = uint64_t{1} << AbsenceMap::kLeafBits;
constexpr uint64_t kWordBytes = 64 * kOsPageBytes;
constexpr uint64_t kLinesOfPage = kOsPageBytes / kLineBytes;

uint64_t line_of(uint64_t tag) { return tag % LineCache::kAwaited / kTurns; }

uint8_t bit_of(size_t way) { return 1U << way % kWays; }

// The job's cores have copies, which a plain prefetch would leave valid.
void prefetch_for_writing(const void* address) { asm volatile("prefetchw (%0)" : : "r"(address)); }

/// The bits of a part of one word of the map.
uint64_t mask_of(Range part) {
  return ~uint64_t{0} >> (64 - part.bytes() / kOsPageBytes) << (part.start / kOsPageBytes % 64);
}

/// Visits the parts into which multiples of `unit` cut the range.
template <class Visit>
void for_each_part(Range range, uint64_t unit, Visit visit) {
  for (uint64_t start = range.start; start < range.end;) {
    const Range part = range.within({start, job::round_down(start, unit) + unit});
    visit(part);
    start = part.end;
  }
}

}  // namespace

SharedWindow::SharedFile::SharedFile(size_t bytes, int seals)
    : fd(must(memfd_create(kFileName, MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create")),
      bytes(bytes) {
  must(ftruncate(fd.get(), static_cast<off_t>(bytes)), "ftruncate");
  memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0);
  must(memory == MAP_FAILED ? -1 : 0, "mmap");
  PL_CHECK(fcntl(fd.get(), F_ADD_SEALS, seals | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) == 0);
}

SharedWindow::SharedFile::~SharedFile() { munmap(memory, bytes); }

// A thread may pause in a stub while one window replaces another, so their turns start apart.
SharedWindow::SharedWindow(size_t lines)
    : window_(sizeof(Window), F_SEAL_FUTURE_WRITE), seats_(sizeof(Seats), 0), sets_(lines / kWays) {
  const uint64_t first_turn = std::random_device()() % kTurns;
  for (size_t way = 0; way < lines; ++way) tag_of(way) = first_turn;
  // The sets start with different ways, since the use of the first is taken as a sample.
  for (size_t set = 0; set < sets_.size(); ++set) {
    sets_[set].order = std::rotl(0x76543210U, static_cast<int>(set % kWays * 4));
  }
  window().cache.lines = static_cast<uint32_t>(lines);
}

void SharedWindow::mark_absent(Range range) {
  AbsenceMap& map = window().map;
  for_each_part(range.within(kAddresses), kWordBytes, [&](Range part) {
    auto& leaf = map.directory[AbsenceMap::entry_of(part.start)];
    if (leaf == 0 && leaves_ < AbsenceMap::kLeaves) leaf = leaves_++;
    if (leaf != 0) map.words[map.bit_of(part.start) / 64] |= mask_of(part);
  });
}

size_t SharedWindow::clear_marks(Range range) {
  AbsenceMap& map = window().map;
  size_t marks = 0;
  for_each_part(range.within(kAddresses), kLeafBytes, [&](Range leaf) {
    if (map.directory[AbsenceMap::entry_of(leaf.start)] == 0) return;
    for_each_part(leaf, kWordBytes, [&](Range part) {
      const size_t first = map.bit_of(part.start) / 64 * 64;
      auto& word = map.words[first / 64];
      const uint64_t set = word & mask_of(part);
      if (set != 0) word &= ~set;
      for (uint64_t left = set; left != 0; left &= left - 1)
        origins_.set(2 * (first + std::countr_zero(left)), 0);
      marks += std::popcount(set);
    });
  });
  return marks;
}

// Only marked pages get lines or origins. The first fence pairs with that in
// LineShard::fetch_fresh.
void SharedWindow::withdraw(Range range) {
  if (clear_marks(range) == 0) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const Range gone{range.start >> kLineBits, range.end >> kLineBits};
  if (gone.bytes() >= lines() / kWays) {
    for (size_t way = 0; way < lines(); ++way) drop(way, gone);
    return;
  }
  for (uint64_t line = gone.start; line < gone.end; ++line) {
    const size_t first = LineCache::set_of(line, lines());
    for (size_t way = first; way < first + kWays; ++way) drop(way, gone);
  }
}

void SharedWindow::drop(size_t way, Range lines) {
  for (uint64_t tag = tag_of(way); line_of(tag) != 0 && lines.contains(line_of(tag));) {
    if (tag_of(way).compare_exchange_weak(tag, tag % kTurns)) return;
  }
}

// A reader may get a later version than belongs to the rest. Versions never recur, so that names
// the same content or none, unless the page has been withdrawn, which drops that reader's line.
void SharedWindow::set_origin(uint64_t address, const std::optional<Origin>& origin) {
  if (!is_absent(address)) return;
  const auto at = static_cast<uint32_t>(2 * window().map.bit_of(address));
  if (!origin) return origins_.set(at, 0);
  origins_.set(at + 1, origin->version);
  origins_.set(at, uint64_t{origin->page} << 32U | (origin->route + 1U) << 8U |
                       origin->line / kLinesOfPage * kLinesOfPage);
}

std::optional<SharedWindow::Origin> SharedWindow::origin_of(uint64_t address) const {
  const auto at = static_cast<uint32_t>(2 * window().map.bit_of(address));
  const uint64_t word = origins_[at];
  if (word == 0) return std::nullopt;
  return Origin{.version = origins_[at + 1],
                .page = static_cast<PageIndex>(word >> 32U),
                .route = static_cast<uint16_t>((word >> 8U) - 1),
                .line = static_cast<uint8_t>(word + (address >> kLineBits) % kLinesOfPage)};
}

// A store would take the word from every reader's cache.
void SharedWindow::set_listening(bool is_listening) const {
  if ((window().is_listening != 0) != is_listening) window().is_listening = is_listening ? 1 : 0;
}

void SharedWindow::wake(size_t seat) const {
  auto& wait = seats().seats[seat].wait;
  if (wait.exchange(Seat::Wait::over) == Seat::Wait::asleep)
    syscall(SYS_futex, &wait, FUTEX_WAKE, INT32_MAX);
}

[[gnu::flatten]] SharedWindow::Place SharedWindow::place(uint64_t line) {
  PL_CHECK(LineCache::can_have(line));
  const size_t first = LineCache::set_of(line, lines());
  Set& set = sets_[first / kWays];
  if (const std::optional<size_t> way = way_of(line)) {
    use(*way);
    return {Way(*way),
            (set.awaited & bit_of(*way)) != 0 ? Place::State::awaited : Place::State::filled};
  }
  if (std::popcount(set.awaited) == kWays) return {0, Place::State::none};
  // The oldest becomes the latest.
  set.order = std::rotl(set.order, 4);
  while ((set.awaited & bit_of(set.order)) != 0) set.order = std::rotl(set.order, 4);
  const size_t way = first + set.order % kWays;
  set.awaited |= bit_of(way);
  tag_of(way).store(LineCache::kAwaited + line * kTurns + (tag_of(way) + 1) % kTurns,
                    std::memory_order_release);
  return {Way(way), Place::State::fresh};
}

uint64_t SharedWindow::line_in(Way way) const { return line_of(tag_of(way)); }

bool SharedWindow::settle(Way way, bool has_come) {
  sets_[way / kWays].awaited &= ~bit_of(way);
  const uint64_t tag = tag_of(way) &= has_come ? ~LineCache::kAwaited : kTurns - 1;
  return line_of(tag) != 0;
}

bool SharedWindow::has(uint64_t line) const {
  const std::optional<size_t> way = way_of(line);
  return way && tag_of(*way) < LineCache::kAwaited;
}

void SharedWindow::expect_place(uint64_t line) const {
  const size_t first = LineCache::set_of(line, lines());
  __builtin_prefetch(&sets_[first / kWays]);
  prefetch_for_writing(&window().cache.tags[first]);
}

void SharedWindow::expect_settle(Way way) const {
  __builtin_prefetch(&sets_[way / kWays]);
  prefetch_for_writing(&window().cache.tags[way]);
}

std::optional<size_t> SharedWindow::way_of(uint64_t line) const {
  const size_t first = LineCache::set_of(line, lines());
  for (size_t way = first; way < first + kWays && line != 0; ++way) {
    if (line_of(tag_of(way)) == line) return way;
  }
  return std::nullopt;
}

void SharedWindow::use(size_t way) {
  uint32_t& order = sets_[way / kWays].order;
  unsigned shift = 0;
  while ((order >> shift) % 16 != way % kWays) shift += 4;
  const uint64_t later = (uint64_t{1} << shift) - 1;
  order =
      static_cast<uint32_t>((order & ~(later << 4U | 15U)) | (order & later) << 4U | way % kWays);
}

}  // namespace pagelend::lines
