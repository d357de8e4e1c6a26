#pragma once

#include <vector>

#include "core/base/types.h"
#include "core/kept/heap.h"

namespace pagelend {

/// Address space for users' pages, which the caller unmaps. Throws std::bad_alloc.
std::span<std::byte> reserve_cells(size_t bytes);

/// Page-sized cells in blocks of address space, which are reserved as needed. A cell that is given
/// back stays warm, and resident, until `cool` returns it to the kernel. If there is a kept::Heap,
/// the cells are the pages of its file of frames.
class Arena {
 public:
  using Cell = uint32_t;

  Arena(size_t block_cells, size_t cell_bytes);
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  /// Its content is undefined. Cells are numbered from 0, and a new number is used only when no
  /// earlier one is free.
  Cell take();
  void give_back(Cell cell) { warm_.push_back(cell); }
  /// Leaves at most this many warm.
  void cool(size_t most);
  size_t taken() const { return never_used_ - warm_.size() - cold_.size(); }
  MutableBytes bytes(Cell cell) const {
    return {blocks_[cell / block_cells_] + cell % block_cells_ * cell_bytes_, cell_bytes_};
  }

 private:
  std::byte* reserve_block(size_t number) const;
  void return_to_kernel(std::span<Cell> cells) const;

  Cell block_cells_;
  size_t cell_bytes_;
  const kept::Heap* heap_ = kept::Heap::current();
  /// Not a vector, since other threads look up their cells.
  std::array<std::byte*, 256> blocks_{};
  Cell never_used_ = 0;
  std::vector<Cell> warm_;
  std::vector<Cell> cold_;
};

}  // namespace pagelend
