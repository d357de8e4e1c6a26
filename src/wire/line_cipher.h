#pragma once

#include "wire/crypto.h"

namespace pagelend {

/// Checks and decrypts single lines of pages that Aead has encrypted, as docs/reference/security.md
/// describes. A line's tag is its ciphertext's GHASH, masked by its own part of an AES-CTR stream
/// under the page's nonce. That is how GMAC is made, with one nonce for all of a page's lines. Any
/// thread may use it.
class LineCipher {
 public:
  /// `key` is the one under which the pages are encrypted.
  explicit LineCipher(const Key& key);

  void tag(Aead::Nonce nonce, Bytes ciphertext, MutableBytes tags) const;
  [[nodiscard]] bool decrypt(Aead::Nonce nonce, size_t line, Bytes encrypted,
                             MutableBytes plain) const;

 private:
  struct Schedules;
  uint64_t hash(Bytes line) const;

  std::shared_ptr<Schedules> schedules_;
};

}  // namespace pagelend
