#pragma once

#include <tsl/robin_map.h>

#include <memory>

#include "core/base/types.h"

namespace pagelend {

/// An array that takes memory only for the chunks that have been written to. Elements never move.
template <class T>
class SparseArray {
 public:
  static constexpr uint32_t kChunk = 1024;
  using Chunk = std::array<T, kChunk>;

  /// Null if that chunk does not exist.
  Chunk* chunk(uint32_t number) const {
    const auto found = chunks_.find(number);
    return found == chunks_.end() ? nullptr : found->second.get();
  }
  T* find(uint32_t index) const {
    Chunk* found = chunk(index / kChunk);
    return found == nullptr ? nullptr : &(*found)[index % kChunk];
  }
  T& operator[](uint32_t index) {
    auto& found = chunks_[index / kChunk];
    if (!found) found = std::make_unique<Chunk>();
    return (*found)[index % kChunk];
  }

  size_t chunks() const { return chunks_.size(); }
  bool drop_chunk(uint32_t number) { return chunks_.erase(number) != 0; }

  /// Calls `visit(index, element)` for every element that exists, in no order.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [number, elements] : chunks_) {
      for (uint32_t i = 0; i < kChunk; ++i) visit(number * kChunk + i, (*elements)[i]);
    }
  }

 private:
  tsl::robin_map<uint32_t, std::unique_ptr<Chunk>, Hash> chunks_;
};

}  // namespace pagelend
