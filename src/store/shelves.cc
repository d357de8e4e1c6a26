#include "store/shelves.h"

#include <algorithm>
#include <cstring>

namespace pagelend {
namespace {

constexpr PageIndex kUnused = UINT32_MAX;
constexpr uint32_t kCellsForEachGap = 64;
/// More than one batch of evictions makes or fills.
constexpr uint32_t kMostGaps = 1024;

void label(MutableBytes cell, PageIndex index) {
  kept::in_order();
  std::memcpy(cell.data(), &index, sizeof index);
  kept::in_order();
}

}  // namespace

void Shelves::for_each(const kept::Estate::Node& owner,
                       const std::function<void(PageIndex, Bytes)>& visit) {
  for (const auto& shelf : owner.all<kept::Shelf>()) {
    for (Bytes rest = owner.estate().frame(shelf->frame); rest.size() >= shelf->cell_bytes;
         rest = rest.subspan(shelf->cell_bytes)) {
      PageIndex index = 0;
      std::memcpy(&index, rest.data(), sizeof index);
      if (index != kUnused) visit(index, rest.first(shelf->cell_bytes).subspan(sizeof index));
    }
  }
}

void Shelves::add_frame(size_t number) {
  Shelf& shelf = shelves_[number];
  const Frame& frame = shelf.frames.emplace_back(memory_.take_frame());
  shelf.starts.push_back(frame.bytes().data());
  ++frames_;
  if (owner_ == kept::kNobody) return;
  for (uint32_t i = 0; i < kCellsInFrame[number]; ++i)
    label(cell_at(number, shelf.cells + i), kUnused);
  shelf.records.emplace_back(
      owner_,
      kept::Shelf{frame.number(), static_cast<uint32_t>(kPageBytes / kCellsInFrame[number])});
}

Bytes Shelves::find(PageIndex index) const {
  const Place* place = places_.find(index);
  if (place == nullptr || place->shelf == 0) return {};
  return cell_at(place->shelf - 1U, place->cell).subspan(sizeof index);
}

void Shelves::put(PageIndex index, Bytes bytes) {
  uint32_t number = 0;
  while (kPageBytes / kCellsInFrame.at(number) < sizeof index + bytes.size()) ++number;
  Shelf& shelf = shelves_[number];
  if (shelf.gaps.empty()) {
    if (shelf.cells % kCellsInFrame[number] == 0) add_frame(number);
    shelf.gaps.push_back(shelf.cells++);
  }
  const MutableBytes cell = cell_at(number, shelf.gaps.back());
  std::memcpy(&cell[sizeof index], bytes.data(), bytes.size());
  label(cell, index);
  places_[index] = {number + 1, shelf.gaps.back()};
  shelf.gaps.pop_back();
  if (placed_) placed_(index, cell.subspan(sizeof index));
}

void Shelves::erase(PageIndex index) {
  Place* found = places_.find(index);
  if (found == nullptr || found->shelf == 0) return;
  const Place place = std::exchange(*found, {});
  const size_t number = place.shelf - 1U;
  Shelf& shelf = shelves_[number];
  if (placed_) placed_(index, {});
  label(cell_at(number, place.cell), kUnused);
  shelf.gaps.push_back(uint32_t{place.cell});
  while (shelf.gaps.size() > std::min(shelf.cells / kCellsForEachGap, kMostGaps)) close_gap(number);
}

void Shelves::close_gap(size_t number) {
  Shelf& shelf = shelves_[number];
  const PageIndex moved = index_in(number, --shelf.cells);
  if (moved == kUnused) {
    std::erase(shelf.gaps, shelf.cells);
  } else {
    const MutableBytes gap = cell_at(number, shelf.gaps.back());
    const MutableBytes last = cell_at(number, shelf.cells);
    places_[moved].cell = shelf.gaps.back();
    shelf.gaps.pop_back();
    std::memcpy(&gap[sizeof moved], &last[sizeof moved], last.size() - sizeof moved);
    label(gap, moved);
    if (placed_) placed_(moved, gap.subspan(sizeof moved));
    label(last, kUnused);
  }
  if (shelf.cells % kCellsInFrame[number] != 0) return;
  if (!shelf.records.empty()) shelf.records.pop_back();
  shelf.frames.pop_back();
  shelf.starts.pop_back();
  --frames_;
}

MutableBytes Shelves::cell_at(size_t shelf, uint32_t cell) const {
  const uint32_t cells = kCellsInFrame[shelf];
  const size_t bytes = uint32_t{kPageBytes} / cells;
  return {shelves_[shelf].starts[cell / cells] + cell % cells * bytes, bytes};
}

PageIndex Shelves::index_in(size_t shelf, uint32_t cell) const {
  PageIndex index = 0;
  std::memcpy(&index, cell_at(shelf, cell).data(), sizeof index);
  return index;
}

}  // namespace pagelend
