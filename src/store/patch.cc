#include "store/patch.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/check.h"

namespace pagelend {
namespace {

uint64_t word_at(const std::byte* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

/// Bit 2i is set if word i of these eight is not zero. A branch for each would often be missed.
unsigned not_zero_among_eight(const std::byte* words) {
  const auto zero_halves = [words](size_t pair) {
    return _mm_cmpeq_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(words) + pair),
                           __m128i{});
  };
  const auto halves = ~static_cast<unsigned>(
      _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(zero_halves(0), zero_halves(1)),
                                        _mm_packs_epi32(zero_halves(2), zero_halves(3)))));
  return (halves | halves >> 1U) & 0x5555U;
}

}  // namespace

Words::Words(Bytes bytes) {  // NOLINT(*-member-init)
  std::memcpy(&size_, bytes.data(), sizeof size_);
  PL_CHECK(size_ <= kMost && this->bytes().size() <= bytes.size());
  std::memcpy(numbers_.data(), bytes.data() + sizeof size_, size_ * sizeof numbers_[0]);
}

Bytes Words::bytes() const {
  return std::as_bytes(std::span(this, 1)).first(sizeof size_ + size_ * sizeof numbers_[0]);
}

std::optional<Words> Words::not_zero(Bytes page, size_t most) {
  Words words;
  for (size_t first = 0; first < kPageBytes / kWordBytes; first += 32) {
    uint64_t found = 0;
    for (size_t word = 0; word < 32; word += 8)
      found |= uint64_t{not_zero_among_eight(&page[(first + word) * kWordBytes])} << 2 * word;
    for (; found != 0; found &= found - 1) {
      if (words.size() == most) return std::nullopt;
      words.add(first + static_cast<size_t>(std::countr_zero(found)) / 2);
    }
  }
  return words;
}

std::optional<Words> Words::with(const Blocks& blocks, size_t most) const {
  size_t count = blocks.count() * kWordsInBlock;
  for (const size_t word : *this) count += blocks[word / kWordsInBlock] ? 0 : 1;
  if (count > most) return std::nullopt;
  Words all;
  const uint16_t* own = begin();
  for (size_t block = blocks._Find_first(); block < blocks.size();
       block = blocks._Find_next(block)) {
    for (; own != end() && *own / kWordsInBlock <= block; ++own) {
      if (*own / kWordsInBlock < block) all.add(*own);
    }
    for (size_t word = 0; word < kWordsInBlock; ++word) all.add(block * kWordsInBlock + word);
  }
  for (; own != end(); ++own) all.add(*own);
  return all;
}

Patch Patch::unpack(Bytes packed) {
  Patch patch{.words = Words(packed.subspan(sizeof(Check)))};
  std::memcpy(&patch.check, packed.data(), sizeof(Check));
  patch.values =
      packed.subspan(sizeof(Check) + patch.words.bytes().size(), patch.words.size() * kWordBytes);
  return patch;
}

Bytes Patch::pack(const Check& check, const Words& words, Bytes page, Room& room) {
  size_t bytes = 0;
  const auto append = [&](Bytes more) {
    std::memcpy(room.data() + bytes, more.data(), more.size());
    bytes += more.size();
  };
  append(std::as_bytes(std::span(&check, 1)));
  append(words.bytes());
  for (const size_t word : words) append(page.subspan(word * kWordBytes, kWordBytes));
  return Bytes(room).first(bytes);
}

void Patch::write_to(MutableBytes page) const {
  for (size_t next = 0; const size_t word : words)
    std::memcpy(&page[word * kWordBytes], &values[next++ * kWordBytes], kWordBytes);
}

Words Patch::differing_from(Bytes base) const {
  Words differing;
  for (size_t next = 0; const size_t word : words) {
    if (word_at(&base[word * kWordBytes]) != word_at(&values[next++ * kWordBytes]))
      differing.add(word);
  }
  return differing;
}

}  // namespace pagelend
