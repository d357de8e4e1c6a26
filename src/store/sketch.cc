#include "store/sketch.h"

#include <immintrin.h>

#include <algorithm>
#include <cstdlib>

namespace pagelend {
namespace {

// NOLINTBEGIN(portability-simd-intrinsics)

__m128i load(const std::byte* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

/// The carry-less product of two words, each added to its part of the key.
[[gnu::target("pclmul")]] __m128i product(__m128i words, const std::byte* key) {
  const __m128i keyed = words ^ load(key);
  return _mm_clmulepi64_si128(keyed, keyed, 0x10);
}

/// Modulo x^64 + x^4 + x^3 + x + 1, which makes the products those of a field.
[[gnu::target("pclmul")]] uint64_t reduce(__m128i sum) {
  const __m128i modulus = _mm_cvtsi64_si128(0x1b);
  const __m128i high = _mm_clmulepi64_si128(sum, modulus, 0x01);
  return static_cast<uint64_t>(
      _mm_cvtsi128_si64(sum ^ high ^ _mm_clmulepi64_si128(high, modulus, 0x01)));
}

[[gnu::target("pclmul")]] Sketcher::Result hash(const std::byte* page, const std::byte* key,
                                                const std::byte* mac_key) {
  Sketcher::Result result{};
  __m128i columns[kBlocksInRow] = {};
  __m128i whole{};
  size_t at = 0;
  for (uint64_t& row : result.sketch.rows) {
    __m128i sum{};
    for (__m128i& column : columns) {
      const __m128i low = load(page + at);
      const __m128i high = load(page + at + 16);
      const __m128i block = product(low, key + at) ^ product(high, key + at + 16);
      whole ^= product(low, mac_key + at) ^ product(high, mac_key + at + 16);
      sum ^= block;
      column ^= block;
      at += kBlockBytes;
    }
    row = reduce(sum);
  }
  for (size_t i = 0; i < kBlocksInRow; ++i) result.sketch.columns[i] = reduce(columns[i]);
  result.mac = reduce(whole);
  return result;
}

// NOLINTEND(portability-simd-intrinsics)

}  // namespace

// A change adds the same random number to its row's hash and to its column's. So a row and a column
// that have changed by the same number have just their common block changed.
Blocks Sketch::changes_since(const Sketch& before) const {
  std::array<uint64_t, kBlocksInRow> of_rows{};
  std::array<uint64_t, kBlocksInRow> of_columns{};
  std::ranges::transform(rows, before.rows, of_rows.begin(), std::bit_xor());
  std::ranges::transform(columns, before.columns, of_columns.begin(), std::bit_xor());
  Blocks changed;
  for (size_t row = 0; row < kBlocksInRow; ++row) {
    auto* column = std::ranges::find(of_columns, of_rows[row]);
    if (of_rows[row] == 0 || column == of_columns.end()) continue;
    changed.set(row * kBlocksInRow + static_cast<size_t>(column - of_columns.begin()));
    of_rows[row] = *column = 0;
  }
  for (size_t row = 0; row < kBlocksInRow; ++row) {
    for (size_t column = 0; column < kBlocksInRow && of_rows[row] != 0; ++column) {
      if (of_columns[column] != 0) changed.set(row * kBlocksInRow + column);
    }
  }
  return changed;
}

Sketcher::Sketcher() { arc4random_buf(keys_.data(), sizeof keys_); }  // NOLINT(*-member-init)

Sketcher::Result Sketcher::operator()(Bytes page) const {
  return hash(page.data(), keys_[0].data(), keys_[1].data());
}

}  // namespace pagelend
