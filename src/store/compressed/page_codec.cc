#include "store/compressed/page_codec.h"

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

template <size_t kRows, size_t kColumns>
void transpose(const std::byte* __restrict from, std::byte* __restrict to) {
  for (size_t row = 0; row < kRows; ++row) {
    for (size_t column = 0; column < kColumns; ++column) {
      to[column * kRows + row] = from[row * kColumns + column];
    }
  }
}

size_t compress_one_way(Bytes page, MutableBytes out, bool grouped) {
  Page copy;  // NOLINT(*-member-init)
  if (grouped) transpose<kWords, kRanks>(page.data(), copy.data());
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

void PageCodec::expand(Bytes packed, std::span<std::byte, kPageBytes> page) {
  Header header{};
  std::memcpy(&header, packed.data(), sizeof header);
  Page copy;  // NOLINT(*-member-init)
  const int bytes =
      LZ4_decompress_safe(reinterpret_cast<const char*>(&packed[sizeof header]),
                          reinterpret_cast<char*>(header.grouped != 0 ? copy.data() : page.data()),
                          header.bytes, kPageBytes);
  PL_CHECK(bytes == kPageBytes);
  if (header.grouped != 0) transpose<kRanks, kWords>(copy.data(), page.data());
}

}  // namespace pagelend
