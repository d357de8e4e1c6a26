#include "abi/sketch.h"

#include <algorithm>
#include <cstring>

namespace pagelend {
namespace {

using Half [[gnu::vector_size(kBlockBytes / 2)]] = long long;
using Block [[gnu::vector_size(kBlockBytes)]] = long long;

// The instructions are written out, since their intrinsics could not be shared by both widths.

/// Makes each pair of words their carry-less product.
[[gnu::always_inline]] inline void multiply(Half& words) {
  asm("pclmulqdq $0x10, %0, %0" : "+x"(words));
}
[[gnu::target("avx2")]] inline void multiply(Block& words) {
  asm("vpclmulqdq $0x10, %0, %0, %0" : "+x"(words));
}

/// Adds up its products, modulo x^64 + x^4 + x^3 + x + 1, which makes them those of a field.
template <class Lanes>
[[gnu::always_inline]] inline uint64_t reduce(const Lanes& sums) {
  uint64_t low = 0;
  uint64_t high = 0;
  for (size_t i = 0; i < sizeof sums / sizeof low; i += 2) {
    low ^= static_cast<uint64_t>(sums[i]);
    high ^= static_cast<uint64_t>(sums[i + 1]);
  }
  high ^= high >> 60U ^ high >> 61U ^ high >> 63U;
  return low ^ high ^ high << 1U ^ high << 3U ^ high << 4U;
}

// The key moved on by one block is as good as another key, by Toeplitz's construction.
template <class Lanes>
[[gnu::always_inline]] inline Sketcher::Result hash(const std::byte* page, const std::byte* key) {
  Sketcher::Result result{};
  Lanes columns[kBlocksInRow] = {};
  Lanes whole{};
  for (uint64_t& row : result.sketch.rows) {
    Lanes sum{};
#pragma GCC unroll 16
    for (Lanes& column : columns) {
      for (size_t done = 0; done < kBlockBytes; done += sizeof(Lanes)) {
        Lanes words[3];
        std::memcpy(&words[0], page + done, sizeof(Lanes));
        std::memcpy(&words[1], key + done, sizeof(Lanes));
        std::memcpy(&words[2], key + done + kBlockBytes, sizeof(Lanes));
        words[1] ^= words[0];
        words[2] ^= words[0];
        multiply(words[1]);
        multiply(words[2]);
        sum ^= words[1];
        column ^= words[1];
        whole ^= words[2];
      }
      page += kBlockBytes;
      key += kBlockBytes;
    }
    row = reduce(sum);
  }
  for (size_t i = 0; i < kBlocksInRow; ++i) result.sketch.columns[i] = reduce(columns[i]);
  result.mac = reduce(whole);
  return result;
}

[[gnu::target("avx2")]] Sketcher::Result hash_whole_blocks(const std::byte* page,
                                                           const std::byte* key) {
  return hash<Block>(page, key);
}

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
    changed[row * kBlocksInRow + static_cast<size_t>(column - of_columns.begin())] = true;
    of_rows[row] = *column = 0;
  }
  for (size_t row = 0; row < kBlocksInRow; ++row) {
    for (size_t column = 0; column < kBlocksInRow && of_rows[row] != 0; ++column) {
      if (of_columns[column] != 0) changed[row * kBlocksInRow + column] = true;
    }
  }
  return changed;
}

Sketcher::Sketcher(Bytes key) {
  std::memcpy(key_.data(), key.data(), std::min(key.size(), key_.size()));
}

Sketcher::Result Sketcher::under(const std::byte* key, const std::byte* page, bool by_blocks) {
  return by_blocks ? hash_whole_blocks(page, key) : hash<Half>(page, key);
}

uint64_t Sketcher::mac_of_block(size_t offset, const std::byte* block) const {
  Half sum{};
  for (size_t done = 0; done < kBlockBytes; done += sizeof sum) {
    Half words[2];
    std::memcpy(&words[0], block + done, sizeof sum);
    std::memcpy(&words[1], &key_[offset + done + kBlockBytes], sizeof sum);
    words[0] ^= words[1];
    multiply(words[0]);
    sum ^= words[0];
  }
  return reduce(sum);
}

}  // namespace pagelend
