#include "store/page_codec.h"

#include <emmintrin.h>
#include <lz4.h>

#include <cstring>

#include "core/base/check.h"

namespace pagelend {
namespace {

constexpr size_t kRanks = sizeof(uint64_t);
constexpr size_t kWords = kPageBytes / kRanks;
/// One page in this many is compressed both ways.
constexpr uint32_t kTrialPeriod = 32;

struct Header {
  uint16_t bytes;
  uint16_t grouped;
};
using Page = std::array<std::byte, kPageBytes>;

/// Takes sixteen words at a time from their order to that by ranks, or back. To interleave the two
/// halves of their 128 bytes rotates each byte's place by one bit.
template <bool kGroups>
void transpose(const std::byte* from, std::byte* to) {
  constexpr size_t kWide = sizeof(__m128i);
  for (size_t word = 0; word < kWords; word += kWide) {
    const auto place = [word](bool is_grouped, size_t part) {
      return is_grouped ? part * kWords + word : word * kRanks + part * kWide;
    };
    __m128i parts[2][kRanks];
    for (size_t i = 0; i < kRanks; ++i) std::memcpy(&parts[0][i], from + place(!kGroups, i), kWide);
    constexpr size_t kRounds = kGroups ? 4 : 3;
#pragma GCC unroll 16
    for (size_t step = 0; step < kRounds * 4; ++step) {
      const __m128i* old = parts[step / 4 % 2] + step % 4;
      __m128i* next = parts[1 - step / 4 % 2] + step % 4 * 2;
      next[0] = _mm_unpacklo_epi8(old[0], old[4]);
      next[1] = _mm_unpackhi_epi8(old[0], old[4]);
    }
    for (size_t i = 0; i < kRanks; ++i)
      std::memcpy(to + place(kGroups, i), &parts[kRounds % 2][i], kWide);
  }
}

size_t compress_one_way(Bytes page, MutableBytes out, bool grouped) {
  Page copy;  // NOLINT(*-member-init)
  if (grouped) transpose<true>(page.data(), copy.data());
  const int bytes =
      LZ4_compress_default(reinterpret_cast<const char*>(grouped ? copy.data() : page.data()),
                           reinterpret_cast<char*>(&out[sizeof(Header)]), kPageBytes,
                           static_cast<int>(out.size() - sizeof(Header)));
  const Header header{static_cast<uint16_t>(bytes), static_cast<uint16_t>(grouped)};
  std::memcpy(out.data(), &header, sizeof header);
  return bytes == 0 ? 0 : sizeof header + header.bytes;
}

}  // namespace

size_t PageCodec::compress(Bytes page, MutableBytes out) {
  PL_CHECK(page.size() == kPageBytes);
  const bool grouped = saved_by_grouping_ > 0;
  if (pages_++ % kTrialPeriod != 0) return compress_one_way(page, out, grouped);
  const auto cost = [](size_t bytes) {
    return static_cast<int64_t>(bytes > 0 ? bytes : kPageBytes);
  };
  const size_t other = compress_one_way(page, out, !grouped);
  const size_t usual = compress_one_way(page, out, grouped);
  saved_by_grouping_ += (grouped ? 1 : -1) * (cost(other) - cost(usual)) - saved_by_grouping_ / 4;
  return usual;
}

bool PageCodec::expand(Bytes packed, std::span<std::byte, kPageBytes> page) {
  Header header{};
  std::memcpy(&header, packed.data(), sizeof header);
  if (sizeof header + header.bytes > packed.size()) return false;
  Page copy;  // NOLINT(*-member-init)
  const int bytes =
      LZ4_decompress_safe(reinterpret_cast<const char*>(&packed[sizeof header]),
                          reinterpret_cast<char*>(header.grouped != 0 ? copy.data() : page.data()),
                          header.bytes, kPageBytes);
  if (header.grouped != 0) transpose<false>(copy.data(), page.data());
  return bytes == kPageBytes;
}

}  // namespace pagelend
