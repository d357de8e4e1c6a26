#include "seal/matched_pages.h"

namespace pagelend {

void MatchedPages::add(const Seal& seal, const PageRead& page) {
  macs_[place_of(seal, page.index)] = mac_of(seal, page);
}

bool MatchedPages::contains(const Seal& seal, const PageRead& page) {
  const uint64_t* mac = macs_.find(place_of(seal, page.index));
  return mac != nullptr && *mac != 0 && *mac == mac_of(seal, page);
}

PageIndex MatchedPages::place_of(const Seal& seal, PageIndex index) const {
  uint32_t start = 0;
  std::memcpy(&start, seal.fingerprint().data(), sizeof start);
  return static_cast<PageIndex>((size_t{start} + index) % places_);
}

// The nonce recurs, which is safe only because neither the ciphertext nor the tag leaves this
// class.
uint64_t MatchedPages::mac_of(const Seal& seal, const PageRead& page) {
  aead_.encrypt({0, page.index}, seal.fingerprint(), page.frame.bytes(), encrypted_);
  uint64_t mac = 0;
  std::memcpy(&mac, &encrypted_[kPageBytes], sizeof mac);
  return mac;
}

}  // namespace pagelend
