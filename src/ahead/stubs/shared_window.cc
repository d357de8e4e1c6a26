#include "ahead/stubs/shared_window.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>
#include <memory>

#include "core/base/check.h"

namespace pagelend::lines {
namespace {

using job::kOsPageBytes;

constexpr size_t kWays = LineCache::kWays;
constexpr uint64_t kTurns = uint64_t{1} << LineCache::kTurnBits;
constexpr Range kAddresses{0, uint64_t{1} << AbsenceMap::kAddressBits};
constexpr uint64_t kLeafBytes = uint64_t{1} << AbsenceMap::kLeafBits;
constexpr uint64_t kWordBytes = 64 * kOsPageBytes;

uint64_t line_of(uint64_t tag) { return tag / kTurns; }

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

// A thread reaches an edit only past used ones, so those after the first unused need no seal.
void collect(std::span<Edit> edits, uint64_t line, const std::array<std::byte, kLineBytes>& before,
             const SharedWindow::Edited& edited) {
  std::array<std::byte, kLineBytes> after = before;
  for (Edit& edit : edits) {
    edit.head |= Edit::kSealed;
    const uint64_t head = edit.head;
    if ((head & Edit::kUsed) == 0) break;
    const uint64_t value = edit.value;
    std::memcpy(&after[(head & Edit::kPlaceMask) * sizeof value], &value, sizeof value);
  }
  if (std::memcmp(after.data(), before.data(), kLineBytes) != 0)
    edited(line << kLineBits, before, after);
}

template <class Part>
std::shared_ptr<Part> map_end_of_file(int fd, int protection) {
  struct stat file = {};
  must(fstat(fd, &file), "fstat");
  const off_t start = file.st_size - static_cast<off_t>(sizeof(Part));
  void* memory = mmap(nullptr, sizeof(Part), protection, MAP_SHARED, fd, start);
  must(memory == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<Part*>(memory), [memory](Part* /*part*/) { munmap(memory, sizeof(Part)); }};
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
    : window_(sizeof(Window), F_SEAL_FUTURE_WRITE),
      seats_(sizeof(Seats), 0),
      ways_(lines, std::random_device()() % kTurns),
      orders_(lines / kWays),
      extras_(lines) {
  // The sets start with different ways, since the use of the first is taken as a sample.
  for (size_t set = 0; set < orders_.size(); ++set) {
    orders_[set] = std::rotl(0x76543210U, static_cast<int>(set % kWays * 4));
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
      auto& word = map.words[map.bit_of(part.start) / 64];
      const uint64_t set = word & mask_of(part);
      if (set != 0) word &= ~set;
      marks += std::popcount(set);
    });
  });
  return marks;
}

// Only marked pages have lines.
void SharedWindow::withdraw(Range range) {
  if (clear_marks(range) == 0) return;
  const Range gone{range.start >> kLineBits, range.end >> kLineBits};
  if (gone.bytes() < lines() / kWays) {
    for (uint64_t line = gone.start; line < gone.end; ++line) {
      if (const auto way = way_of(line)) empty(*way);
    }
  } else {
    for (size_t way = 0; way < lines(); ++way) {
      if (gone.contains(line_of(ways_[way]))) empty(way);
    }
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

SharedWindow::Place SharedWindow::place(uint64_t line) {
  PL_CHECK(line != 0 && kAddresses.contains(line << kLineBits) && is_absent(line << kLineBits));
  const std::optional<size_t> found = way_of(line);
  const size_t set = LineCache::set_of(line, lines());
  const size_t way = found ? *found : set + (orders_[set / kWays] >> 28U);
  use(way);
  auto state = Place::State::fresh;
  if (found) {
    state = window().cache.tags[way] != 0 ? Place::State::filled : Place::State::awaited;
  } else {
    empty(way);
    extras_[way].is_hurried = false;
    ways_[way] = line * kTurns + (ways_[way] + 1) % kTurns;
  }
  return {way * kTurns + ways_[way] % kTurns, state};
}

bool SharedWindow::has(uint64_t line) const {
  const std::optional<size_t> way = way_of(line);
  return way && window().cache.tags[*way] != 0;
}

bool SharedWindow::is_hurried(Ticket ticket) const { return extras_[ticket / kTurns].is_hurried; }

void SharedWindow::set_hurried(Ticket ticket) { extras_[ticket / kTurns].is_hurried = true; }

void SharedWindow::expect_place(uint64_t line) const {
  const size_t set = LineCache::set_of(line, lines());
  __builtin_prefetch(&ways_[set]);
  __builtin_prefetch(&ways_[set + kWays - 1]);
  __builtin_prefetch(&orders_[set / kWays]);
  prefetch_for_writing(&window().cache.tags[set]);
  if (editable_ == 0) return;
  const size_t oldest = set + (orders_[set / kWays] >> 28U);
  prefetch_for_writing(&seats().edits[oldest]);
  for (size_t offset = 0; offset < kLineBytes; offset += 64) {
    __builtin_prefetch(&window().cache.bytes[oldest][offset]);
  }
}

void SharedWindow::expect_fill(Ticket ticket) const {
  const size_t way = ticket / kTurns;
  __builtin_prefetch(&ways_[way]);
  prefetch_for_writing(&window().cache.tags[way]);
  for (size_t offset = 0; offset < kLineBytes; offset += 64) {
    prefetch_for_writing(&window().cache.bytes[way][offset]);
  }
}

void SharedWindow::fill(Ticket ticket, Bytes bytes) {
  const std::optional<size_t> way = way_for(ticket);
  LineCache& cache = window().cache;
  if (!way || cache.tags[*way].load(std::memory_order_relaxed) != 0) return;
  PL_CHECK(bytes.size() == kLineBytes);
  std::atomic_thread_fence(std::memory_order_release);
  const uint32_t preset = extras_[*way].preset;
  if (preset == 0) std::memcpy(&cache.bytes[*way], bytes.data(), kLineBytes);
  for (size_t at = 0; preset != 0 && at < kLineBytes; at += kPresetBytes) {
    if ((preset >> at / kPresetBytes & 1U) != 0) continue;
    std::memcpy(&cache.bytes[*way][at], &bytes[at], kPresetBytes);
  }
  cache.tags[*way].store(ways_[*way], std::memory_order_release);
}

void SharedWindow::cancel(Ticket ticket) {
  const std::optional<size_t> way = way_for(ticket);
  if (way && window().cache.tags[*way] == 0) empty(*way);
}

void SharedWindow::preset(Ticket ticket, uint32_t parts, Bytes bytes) {
  const size_t way = way_for(ticket).value();
  extras_[way].preset |= parts;
  std::atomic_thread_fence(std::memory_order_release);
  for (; parts != 0; parts &= parts - 1, bytes = bytes.subspan(kPresetBytes)) {
    std::memcpy(&window().cache.bytes[way][std::countr_zero(parts) * kPresetBytes], bytes.data(),
                kPresetBytes);
  }
}

// No thread looks at the edits before `fill` has set the tag.
void SharedWindow::open_edits(Ticket ticket) {
  const size_t way = way_for(ticket).value();
  if (!takes_edits() || std::exchange(extras_[way].is_editable, true)) return;
  ++editable_;
  for (Edit& edit : seats().edits[way]) {
    edit.head.store(Edit::blank(ways_[way], LineCache::kTurnBits), std::memory_order_relaxed);
  }
}

bool SharedWindow::drop_editable(size_t count) {
  for (; editable_ > 0 && count > 0; hand_ = (hand_ + 1) % lines()) {
    if (!extras_[hand_].is_editable) continue;
    empty(hand_);
    --count;
  }
  return editable_ > 0;
}

void SharedWindow::collect_abandoned(int window_fd, int seats_fd, const Edited& edited) {
  const auto cache = map_end_of_file<const LineCache>(window_fd, PROT_READ);
  const auto edits = map_end_of_file<Seats::Edits>(seats_fd, PROT_READ | PROT_WRITE);
  for (size_t way = 0; way < cache->lines; ++way) {
    const uint64_t head = (*edits)[way][0].head;
    if (head != 0) collect((*edits)[way], line_of(head), cache->bytes[way], edited);
  }
}

std::optional<size_t> SharedWindow::way_of(uint64_t line) const {
  const size_t set = LineCache::set_of(line, lines());
  for (size_t way = set; way < set + kWays && line != 0; ++way) {
    if (line_of(ways_[way]) == line) return way;
  }
  return std::nullopt;
}

std::optional<size_t> SharedWindow::way_for(Ticket ticket) const {
  const size_t way = ticket / kTurns;
  if (line_of(ways_[way]) == 0 || ways_[way] % kTurns != ticket % kTurns) return std::nullopt;
  return way;
}

void SharedWindow::use(size_t way) {
  uint32_t& order = orders_[way / kWays];
  unsigned shift = 0;
  while ((order >> shift) % 16 != way % kWays) shift += 4;
  const uint64_t later = (uint64_t{1} << shift) - 1;
  order =
      static_cast<uint32_t>((order & ~(later << 4U | 15U)) | (order & later) << 4U | way % kWays);
}

void SharedWindow::empty(size_t way) {
  std::atomic<uint64_t>& tag = window().cache.tags[way];
  const bool was_filled = tag.load(std::memory_order_relaxed) != 0;
  tag.store(0, std::memory_order_release);
  if (std::exchange(extras_[way], {}).is_editable) {
    --editable_;
    if (was_filled)
      collect(seats().edits[way], line_of(ways_[way]), window().cache.bytes[way], edited);
    seats().edits[way][0].head.store(0, std::memory_order_release);
  }
  ways_[way] %= kTurns;
}

}  // namespace pagelend::lines
