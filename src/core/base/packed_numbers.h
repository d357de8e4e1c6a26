#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>

#include "core/base/check.h"

namespace pagelend {

/// An array of numbers that start as zero. Each takes as many bits as the largest that any of them
/// has been, which is at most 56.
template <size_t kCount>
class PackedNumbers {
 public:
  uint64_t operator[](size_t index) const {
    return width_ == 0 ? 0 : word_at(index) >> shift_of(index) & largest();
  }

  void set(size_t index, uint64_t number) {
    if (number > largest()) widen(static_cast<unsigned>(std::bit_width(number)));
    if (width_ == 0) return;
    const unsigned shift = shift_of(index);
    const uint64_t word = (word_at(index) & ~(largest() << shift)) | number << shift;
    std::memcpy(&bytes_[index * width_ / 8], &word, sizeof word);
  }

 private:
  static_assert(std::endian::native == std::endian::little);
  using Bytes = std::byte[];  // NOLINT(*-avoid-c-arrays)

  uint64_t largest() const { return (uint64_t{1} << width_) - 1; }
  unsigned shift_of(size_t index) const { return index * width_ % 8; }
  uint64_t word_at(size_t index) const {
    uint64_t word = 0;
    std::memcpy(&word, &bytes_[index * width_ / 8], sizeof word);
    return word;
  }

  void widen(unsigned width) {
    PL_CHECK(width <= 56);
    const PackedNumbers old = std::move(*this);
    bytes_ = std::make_unique<Bytes>(kCount * width / 8 + sizeof(uint64_t));
    width_ = width;
    for (size_t i = 0; old.width_ > 0 && i < kCount; ++i) {
      if (const uint64_t number = old[i]; number != 0) set(i, number);
    }
  }

  std::unique_ptr<Bytes> bytes_;
  unsigned width_ = 0;
};

}  // namespace pagelend
