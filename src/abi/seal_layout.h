#pragma once

// A seal on disk: the header, a digest for each group of pages, and a digest for each page.
// docs/reference/sharing.md has the format.

#include <algorithm>
#include <array>
#include <type_traits>

#include "abi/bytes.h"
#include "abi/version.h"

namespace pagelend {

struct SealHeader {
  static constexpr std::array<char, 8> kMagic{'P', 'G', 'L', 'S', 'E', 'A', 'L', '\n'};
  static constexpr uint32_t kVersion = 1;

  std::array<char, 8> magic = kMagic;
  uint32_t version = kVersion;
  uint32_t page_bytes = kPageBytes;
  FileIdentity file;
  /// Depends on the file's content alone.
  Sha256 fingerprint{};
};
static_assert(sizeof(SealHeader) == 80 && std::has_unique_object_representations_v<SealHeader>);

/// Where things are in the seal of a file of some size.
struct SealLayout {
  static constexpr size_t kGroupPages = 128;
  /// 16 TiB.
  static constexpr uint64_t kMaxFileBytes = (uint64_t{1} << 31U) * kPageBytes;

  uint64_t file_bytes = 0;

  uint64_t pages() const { return (file_bytes + kPageBytes - 1) / kPageBytes; }
  uint64_t groups() const { return (pages() + kGroupPages - 1) / kGroupPages; }
  size_t pages_in(uint64_t group) const {
    return std::min(kGroupPages, pages() - group * kGroupPages);
  }
  uint64_t offset_of_page_digest(uint64_t page) const {
    return sizeof(SealHeader) + (groups() + page) * sizeof(Sha256);
  }
  uint64_t seal_bytes() const { return offset_of_page_digest(pages()); }
};

}  // namespace pagelend
