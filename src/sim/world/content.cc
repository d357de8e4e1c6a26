#include "sim/world/content.h"

namespace pagelend::sim {
namespace {

uint64_t word_of(Content content, size_t offset) {
  return offset == 0 ? content : mix(content + mix(offset));
}

}  // namespace

void fill_page(MutableBytes page, Content content) {
  for (size_t offset = 0; offset < page.size(); offset += sizeof content) {
    const uint64_t word = word_of(content, offset);
    std::memcpy(&page[offset], &word, sizeof word);
  }
}

std::vector<std::byte> make_page(Content content, size_t page_bytes) {
  std::vector<std::byte> page(page_bytes);
  fill_page(page, content);
  return page;
}

std::optional<Content> content_of(Bytes page) {
  Content content = 0;
  if (page.size() < sizeof content) return std::nullopt;
  std::memcpy(&content, page.data(), sizeof content);
  for (size_t offset = sizeof content; offset < page.size(); offset += sizeof content) {
    const uint64_t word = word_of(content, offset);
    if (std::memcmp(&page[offset], &word, sizeof word) != 0) return std::nullopt;
  }
  return content;
}

uint64_t hash_bytes(uint64_t seed, Bytes bytes) {
  uint64_t hash = mix(seed + bytes.size());
  for (; bytes.size() >= sizeof hash; bytes = bytes.subspan(sizeof hash)) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data(), sizeof word);
    hash = mix(hash ^ word) + 1;
  }
  for (const std::byte byte : bytes) hash = mix(hash ^ static_cast<uint64_t>(byte)) + 1;
  return hash;
}

}  // namespace pagelend::sim
