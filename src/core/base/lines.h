#pragma once

// A line is the part of a page that can be fetched and checked by itself.

#include "core/base/types.h"

namespace pagelend {

inline constexpr size_t kLineBytes = 256;
inline constexpr size_t kLineTagBytes = 8;

/// A line travels as its part of the page's ciphertext, and then its tag.
inline constexpr size_t kEncryptedLineBytes = kLineBytes + kLineTagBytes;

/// What the tags of all of a page's lines take. A simulation's small pages have no lines.
constexpr size_t line_tags_bytes(size_t page_bytes) {
  return page_bytes / kLineBytes * kLineTagBytes;
}

struct LineName {
  PageIndex page = 0;
  uint8_t line = 0;
  static auto fields(auto& self) { return std::tie(self.page, self.line); }
};

}  // namespace pagelend
