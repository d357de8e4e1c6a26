#include "agent/files/digest.h"

#include <algorithm>

namespace pagelend::agent {
namespace {

/// It is never zero, so a change to any one word shows.
uint64_t weight_of(uint64_t offset) { return mixed(0xd6e8feb86659fd93U, offset / 8) | 1U; }

}  // namespace

Digest digest_of(std::span<const std::byte> bytes, uint64_t offset) {
  Digest sum = 0;
  size_t at = 0;
  const auto add_bytes = [&](size_t end) {
    for (; at < end; ++at) {
      const uint64_t word = std::to_integer<uint64_t>(bytes[at]) << 8 * ((offset + at) % 8);
      sum += Digest{word} * weight_of(offset + at);
    }
  };
  add_bytes(std::min(bytes.size(), -offset % 8));
  for (uint64_t word = 0; at + sizeof word <= bytes.size(); at += sizeof word) {
    __builtin_memcpy(&word, &bytes[at], sizeof word);
    sum += Digest{word} * weight_of(offset + at);
  }
  add_bytes(bytes.size());
  return sum;
}

}  // namespace pagelend::agent
