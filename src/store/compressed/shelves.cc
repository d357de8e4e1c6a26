#include "store/compressed/shelves.h"

#include <algorithm>
#include <cstring>

namespace pagelend {

Bytes Shelves::find(PageIndex index) const {
  const Place* place = places_.find(index);
  if (place == nullptr || place->shelf == 0) return {};
  return cell_at(place->shelf - 1U, place->cell).subspan(sizeof index);
}

void Shelves::put(PageIndex index, Bytes bytes) {
  uint32_t number = 0;
  while (kPageBytes / kCellsInFrame.at(number) < sizeof index + bytes.size()) ++number;
  Shelf& shelf = shelves_[number];
  if (shelf.cells % kCellsInFrame[number] == 0) {
    shelf.frames.push_back(memory_.take_frame());
    ++frames_;
  }
  const MutableBytes cell = cell_at(number, shelf.cells);
  std::memcpy(cell.data(), &index, sizeof index);
  std::ranges::copy(bytes, &cell[sizeof index]);
  places_[index] = {number + 1, shelf.cells++};
}

void Shelves::erase(PageIndex index) {
  Place* found = places_.find(index);
  if (found == nullptr || found->shelf == 0) return;
  const Place place = std::exchange(*found, {});
  const size_t number = place.shelf - 1U;
  Shelf& shelf = shelves_[number];
  if (place.cell != --shelf.cells) {
    places_[index_in(number, shelf.cells)] = place;
    std::ranges::copy(cell_at(number, shelf.cells), cell_at(number, place.cell).begin());
  }
  if (shelf.cells % kCellsInFrame[number] != 0) return;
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
