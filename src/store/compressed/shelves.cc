#include "store/compressed/shelves.h"

#include <algorithm>
#include <cstring>

namespace pagelend {
namespace {

constexpr PageIndex kUnused = UINT32_MAX;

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
  if (shelf.cells % kCellsInFrame[number] == 0) add_frame(number);
  const MutableBytes cell = cell_at(number, shelf.cells);
  std::memcpy(&cell[sizeof index], bytes.data(), bytes.size());
  label(cell, index);
  places_[index] = {number + 1, shelf.cells++};
}

void Shelves::erase(PageIndex index) {
  Place* found = places_.find(index);
  if (found == nullptr || found->shelf == 0) return;
  const Place place = std::exchange(*found, {});
  const size_t number = place.shelf - 1U;
  Shelf& shelf = shelves_[number];
  const MutableBytes gap = cell_at(number, place.cell);
  label(gap, kUnused);
  if (place.cell != --shelf.cells) {
    const MutableBytes last = cell_at(number, shelf.cells);
    const PageIndex moved = index_in(number, shelf.cells);
    places_[moved] = place;
    std::memcpy(&gap[sizeof index], &last[sizeof index], last.size() - sizeof index);
    label(gap, moved);
    label(last, kUnused);
  }
  if (shelf.cells % kCellsInFrame[number] != 0) return;
  if (!shelf.records.empty()) shelf.records.pop_back();
  shelf.frames.pop_back();
  --frames_;
}

void Shelves::erase_any(Random& random) {
  size_t number = 0;
  for (size_t frame = random() % frames_; frame >= shelves_[number].frames.size(); ++number) {
    frame -= shelves_[number].frames.size();
  }
  erase(index_in(number, static_cast<uint32_t>(random() % shelves_[number].cells)));
}

void Shelves::abandon(std::deque<std::deque<Frame>>& frames) {
  for (Shelf& shelf : shelves_) {
    if (!shelf.frames.empty()) frames.push_back(std::move(shelf.frames));
  }
}

MutableBytes Shelves::cell_at(size_t shelf, uint32_t cell) const {
  const size_t bytes = kPageBytes / kCellsInFrame[shelf];
  const Frame& frame = shelves_[shelf].frames[cell / kCellsInFrame[shelf]];
  return frame.bytes().subspan(cell % kCellsInFrame[shelf] * bytes, bytes);
}

PageIndex Shelves::index_in(size_t shelf, uint32_t cell) const {
  PageIndex index = 0;
  std::memcpy(&index, cell_at(shelf, cell).data(), sizeof index);
  return index;
}

}  // namespace pagelend
