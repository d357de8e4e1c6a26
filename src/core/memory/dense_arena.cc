#include "core/memory/dense_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "core/base/check.h"

namespace pagelend {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20U;
/// Up to two huge pages hold no cell, which only a large node can afford.
constexpr size_t kLeastBytesForHugePages = size_t{2} << 30U;
constexpr Arena::Cell kSmallExtent = 32;
/// Faults are served between turns.
constexpr size_t kMovedInTurn = 256;
/// A multiple of every extent. The kernel takes up to a millisecond for them.
constexpr size_t kReleasedInTurn = 1024;
constexpr size_t kOfferedAtOnce = 32;
constexpr Duration kOfferDelay = 20ms;

size_t round_up(size_t number, size_t unit) { return (number + unit - 1) / unit * unit; }

}  // namespace

DenseArena::DenseArena(Timers& timers, size_t cells, size_t cell_bytes, Moved moved,
                       bool may_be_huge)
    : timers_(timers),
      cells_(cells),
      cell_bytes_(cell_bytes),
      unit_(may_be_huge && cells * cell_bytes >= kLeastBytesForHugePages
                ? kHugePageBytes / kPageBytes
                : 1),
      extent_(std::max(unit_, kSmallExtent)),
      reserved_(reserve_cells(cells * cell_bytes + 2 * kHugePageBytes)),
      base_(&reserved_[-reinterpret_cast<uintptr_t>(reserved_.data()) % kHugePageBytes]),
      line_tags_(reserve_cells(round_up(cells, extent_) * line_tags_bytes(cell_bytes) + 1)),
      moved_(std::move(moved)),
      pack_(timers, [this] { pack(); }),
      offer_(timers, [this] { offer_written(); }) {
  if (unit_ > 1) advise(0, round_up(cells, unit_), MADV_HUGEPAGE);
}

DenseArena::~DenseArena() {
  for (const std::span<std::byte> each : {reserved_, line_tags_}) munmap(each.data(), each.size());
}

DenseArena::Cell DenseArena::take() {
  if (taken_count_++ < taken_.size()) return take_gap();
  PL_CHECK(taken_.size() < cells_);
  gaps_.clear();
  taken_.push_back(true);
  touched_ = std::max(touched_, round_up(taken_.size(), extent_));
  return static_cast<Cell>(taken_.size() - 1);
}

DenseArena::Cell DenseArena::take_gap() {
  while (gaps_.back() >= taken_.size()) gaps_.pop_back();
  const Cell cell = gaps_.back();
  gaps_.pop_back();
  taken_[cell] = true;
  return cell;
}

void DenseArena::give_back(Cell cell) {
  --taken_count_;
  taken_[cell] = false;
  gaps_.push_back(cell);
  if (touched_ - taken_count_ >= 2 * size_t{extent_}) pack_.soon();
}

std::optional<DenseArena::Cell> DenseArena::last() {
  while (!taken_.empty() && !taken_.back()) taken_.pop_back();
  while (!gaps_.empty() && gaps_.back() >= taken_.size()) gaps_.pop_back();
  return taken_.empty() ? std::nullopt : std::optional(static_cast<Cell>(taken_.size() - 1));
}

void DenseArena::wipe_last(size_t cells) {
  release(round_up(taken_.size() - std::min(cells, taken_.size()), extent_), touched_);
}

void DenseArena::let_fork_copy() const {
  for (const auto each : {reserved_, line_tags_}) madvise(each.data(), each.size(), MADV_DOFORK);
}

void DenseArena::give_away(const std::function<bool(Cell)>& visit) const {
  for (Cell cell = 0; cell < taken_.size(); ++cell) {
    if (taken_[cell] && !is_wiped(cell) && !visit(cell)) return;
    if ((cell + 1) % extent_ == 0) release(cell + 1 - extent_, cell + 1);
  }
}

// `mincore` would miss a page that has been read or moved since.
bool DenseArena::is_wiped(Cell cell) const {
  constexpr std::array<std::byte, 16> kZeros{};
  const auto is_zero = [&](size_t at) {
    return std::memcmp(address(cell) + at, kZeros.data(), kZeros.size()) == 0;
  };
  return cell_bytes_ == kPageBytes && (is_zero(0) || is_zero(kPageBytes / 2));
}

void DenseArena::write(Cell cell, Bytes bytes, Bytes line_tags) {
  std::copy(line_tags.begin(), line_tags.end(), line_tags_of(cell).begin());
  std::memcpy(address(cell), bytes.data(), cell_bytes_);
  if (written_.empty() || written_.back() != cell / unit_) written_.push_back(cell / unit_);
  offer_.no_later_than(timers_.now() + (written_.size() < kOfferedAtOnce ? kOfferDelay : 0ms));
}

void DenseArena::pack() {
  size_t left = kMovedInTurn;
  for (auto from = last(); from && *from >= taken_count_ && left > 0; from = last(), --left) {
    const Cell to = take_gap();
    write(to, bytes(*from), line_tags(*from));
    taken_.pop_back();
    moved_(*from, to);
  }
  if (taken_.size() == taken_count_) gaps_ = std::vector<Cell>();
  const size_t needed = round_up(taken_.size(), extent_);
  const size_t kept = std::max(needed, touched_ - std::min(touched_, kReleasedInTurn));
  release(kept, std::exchange(touched_, kept));
  if (left == 0 || kept > needed) pack_.next_turn();
}

void DenseArena::offer_written() {
  std::ranges::sort(written_);
  for (size_t first = 0, end = 1; first < written_.size(); first = end++) {
    while (end < written_.size() && written_[end] <= written_[end - 1] + 1) ++end;
    advise(size_t{written_[first]} * unit_, size_t{written_[end - 1] + 1} * unit_, MADV_FREE);
  }
  written_.clear();
}

// Both are multiples of an extent, whose tags fill whole pages of the kernel's.
void DenseArena::release(size_t first, size_t end) const {
  advise(first, end, MADV_DONTNEED);
  if (first >= end || cell_bytes_ != kPageBytes) return;
  madvise(line_tags_of(first).data(), (end - first) * line_tags_bytes(cell_bytes_), MADV_DONTNEED);
}

void DenseArena::advise(size_t first, size_t end, int advice) const {
  if (cell_bytes_ != kPageBytes) return;  // A simulation's cells share the kernel's pages.
  if (first < end) madvise(address(first), (end - first) * cell_bytes_, advice);
}

}  // namespace pagelend
