#pragma once

#include <functional>
#include <optional>

#include "core/base/lines.h"
#include "core/base/timers.h"
#include "core/memory/arena.h"

namespace pagelend {

/// Cells for hosted pages, which the kernel may take when it needs memory, even while this process
/// is stopped. They then read as zeros. Cells are kept packed at the start of their address space,
/// so that a large node holds them in huge pages and returns whole ones: a program that takes over
/// the machine finds its memory neither scattered nor slow to reclaim.
class DenseArena {
 public:
  using Cell = Arena::Cell;
  /// A cell's content has been moved, to fill a gap. Never called from within a member.
  using Moved = std::function<void(Cell from, Cell to)>;

  DenseArena(Timers& timers, size_t cells, size_t cell_bytes, Moved moved, bool may_be_huge = true);
  DenseArena(const DenseArena&) = delete;
  DenseArena& operator=(const DenseArena&) = delete;
  ~DenseArena();

  /// Its content is undefined. A new number is used only when no earlier one is free.
  Cell take();
  void give_back(Cell cell);
  /// The cell that can be given back without another being moved.
  std::optional<Cell> last();
  /// Returns the memory of that many last cells at once, ahead of their being given back.
  void wipe_last(size_t cells);
  /// A child of this process then has the cells too.
  void let_fork_copy() const;
  /// For that child: visits the cells that are not wiped until `visit` gives false, and returns
  /// their memory.
  void give_away(const std::function<bool(Cell)>& visit) const;

  Bytes bytes(Cell cell) const { return {address(cell), cell_bytes_}; }
  /// Whether the kernel has taken any of a cell that was given ciphertext.
  bool is_wiped(Cell cell) const;
  /// The kernel cannot take these by itself.
  Bytes line_tags(Cell cell) const { return line_tags_of(cell); }
  /// `line_tags` may be empty.
  void write(Cell cell, Bytes bytes, Bytes line_tags);

 private:
  std::byte* address(size_t cell) const { return base_ + cell * cell_bytes_; }
  MutableBytes line_tags_of(size_t cell) const {
    return line_tags_.subspan(cell * line_tags_bytes(cell_bytes_), line_tags_bytes(cell_bytes_));
  }
  Cell take_gap();
  void pack();
  void offer_written();
  void release(size_t first, size_t end) const;
  void advise(size_t first, size_t end, int advice) const;

  Timers& timers_;
  size_t cells_;
  size_t cell_bytes_;
  /// The cells in one of the kernel's pages, or 1 if those are small.
  Cell unit_;
  /// Memory is returned in multiples of this, and as many gaps are left for new pages.
  Cell extent_;
  std::span<std::byte> reserved_;
  std::byte* base_;
  std::span<std::byte> line_tags_;
  Moved moved_;
  /// For each cell up to the last that is taken or a gap.
  std::vector<bool> taken_;
  size_t taken_count_ = 0;
  /// May also hold cells that lie past `taken_`.
  std::vector<Cell> gaps_;
  size_t touched_ = 0;
  /// Units, which the kernel cannot take until they are offered again.
  std::vector<Cell> written_;
  Timer pack_;
  Timer offer_;
};

}  // namespace pagelend
