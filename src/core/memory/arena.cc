#include "core/memory/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

#include "core/base/check.h"

namespace pagelend {
namespace {

/// So that neighbours share a system call.
constexpr size_t kCellsCooledEarly = 31;

}  // namespace

std::span<std::byte> reserve_cells(size_t bytes) {
  void* block = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (block == MAP_FAILED) throw std::bad_alloc();
  // A huge page would stay resident for the sake of one cell, and a core dump would hold users'
  // data.
  madvise(block, bytes, MADV_NOHUGEPAGE);
  madvise(block, bytes, MADV_DONTDUMP);
  // A holder that is started late must not keep a copy.
  madvise(block, bytes, MADV_DONTFORK);
  return {static_cast<std::byte*>(block), bytes};
}

Arena::Arena(size_t block_cells, size_t cell_bytes)
    : block_cells_(static_cast<Cell>(block_cells)),
      cell_bytes_(cell_bytes),
      blocks_{reserve_block(0)} {}

std::byte* Arena::reserve_block(size_t number) const {
  const size_t bytes = block_cells_ * cell_bytes_;
  return (heap_ != nullptr ? heap_->map_frames(number * bytes, bytes) : reserve_cells(bytes))
      .data();
}

Arena::~Arena() {
  for (std::byte* block : blocks_) {
    if (block != nullptr) munmap(block, block_cells_ * cell_bytes_);
  }
}

Arena::Cell Arena::take() {
  auto& free = warm_.empty() ? cold_ : warm_;
  if (free.empty()) {
    std::byte*& block = blocks_.at(never_used_ / block_cells_);
    if (block == nullptr) block = reserve_block(never_used_ / block_cells_);
    return never_used_++;
  }
  const Cell cell = free.back();
  free.pop_back();
  return cell;
}

void Arena::cool(size_t most) {
  if (warm_.size() <= most) return;
  const auto oldest =
      std::span(warm_).first(std::min(warm_.size(), warm_.size() - most + kCellsCooledEarly));
  return_to_kernel(oldest);
  cold_.insert(cold_.end(), oldest.rbegin(), oldest.rend());
  warm_.erase(warm_.begin(), warm_.begin() + std::ssize(oldest));
}

void Arena::return_to_kernel(std::span<Cell> cells) const {
  if (cell_bytes_ != kPageBytes) return;  // A simulation's cells share the kernel's pages.
  std::sort(cells.begin(), cells.end());
  for (size_t first = 0, end = 1; first < cells.size(); first = end++) {
    while (end < cells.size() && cells[end] == cells[end - 1] + 1 && cells[end] % block_cells_ != 0)
      ++end;
    madvise(bytes(cells[first]).data(), (end - first) * cell_bytes_,
            heap_ != nullptr ? MADV_REMOVE : MADV_DONTNEED);
  }
}

}  // namespace pagelend
