#include "store/patch.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "core/base/check.h"

namespace pagelend {
namespace {

constexpr size_t kMacBytes = sizeof(uint64_t);
constexpr uint16_t kCompressed = UINT16_MAX;
static_assert(kMacBytes + sizeof(Words) + Words::kMost * kWordBytes <= sizeof(Patch::Room));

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

Bytes PageWatch::bytes() const {
  return std::as_bytes(std::span(this, 1)).first(sizeof sketch + patched.bytes().size());
}

Bytes Patch::pack(uint64_t mac, const Words& words, Bytes page, Room& room) {
  size_t bytes = 0;
  const auto append = [&](Bytes more) {
    std::memcpy(room.data() + bytes, more.data(), more.size());
    bytes += more.size();
  };
  append(std::as_bytes(std::span(&mac, 1)));
  append(words.bytes());
  for (const size_t word : words) append(page.subspan(word * kWordBytes, kWordBytes));
  return Bytes(room).first(bytes);
}

Bytes Patch::compress(uint64_t mac, PageCodec& codec, Bytes page, Room& room) {
  constexpr size_t kHead = kMacBytes + sizeof kCompressed;
  std::memcpy(room.data(), &mac, kMacBytes);
  std::memcpy(&room[kMacBytes], &kCompressed, sizeof kCompressed);
  const size_t bytes = codec.compress(page, std::span(room).subspan(kHead));
  return Bytes(room).first(bytes == 0 ? 0 : kHead + bytes);
}

bool Patch::is_compressed(Bytes packed) {
  return std::memcmp(&packed[kMacBytes], &kCompressed, sizeof kCompressed) == 0;
}

// A sketch names whole blocks, and sometimes too many. With the base at hand, the watch keeps only
// the words that are needed.
bool Patch::apply(const Sketcher& sketcher, Bytes packed, std::span<std::byte, kPageBytes> page,
                  PageWatch& watch) {
  watch.patched.clear();
  if (!packed.empty() && is_compressed(packed)) {
    if (!PageCodec::expand(packed.subspan(kMacBytes + sizeof kCompressed), page)) return false;
  } else if (!packed.empty()) {
    const Words words(packed.subspan(kMacBytes));
    const std::byte* value = &packed[kMacBytes + words.bytes().size()];
    for (const size_t word : words) {
      std::byte* place = &page[word * kWordBytes];
      if (word_at(place) != word_at(value)) watch.patched.add(word);
      std::memcpy(place, std::exchange(value, value + kWordBytes), kWordBytes);
    }
  }
  const Sketcher::Result rebuilt = sketcher(page);
  watch.sketch = rebuilt.sketch;
  return packed.empty() || rebuilt.mac == word_at(packed.data());
}

}  // namespace pagelend
