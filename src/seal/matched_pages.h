#pragma once

#include "core/base/sparse_array.h"
#include "seal/seal.h"
#include "wire/crypto.h"

namespace pagelend {

/// Recognises pages that have matched their seals before, at a tenth of the cost of checking them.
/// It keeps 64 bits of a MAC of each, in a table where a later page may take an earlier one's
/// place.
class MatchedPages {
 public:
  explicit MatchedPages(size_t places) : places_(places) {}

  void add(const Seal& seal, const PageRead& page);
  bool contains(const Seal& seal, const PageRead& page);

 private:
  PageIndex place_of(const Seal& seal, PageIndex index) const;
  uint64_t mac_of(const Seal& seal, const PageRead& page);

  size_t places_;
  Aead aead_{random_key()};
  std::vector<std::byte> encrypted_ = std::vector<std::byte>(kPageBytes + kTagBytes);
  /// Zero where there is none.
  SparseArray<uint64_t> macs_;
};

}  // namespace pagelend
