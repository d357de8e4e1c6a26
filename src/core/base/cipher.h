#pragma once

#include <memory>

#include "core/base/types.h"

namespace pagelend {

/// An encrypted page is its ciphertext and then its tag.
inline constexpr size_t kTagBytes = 16;

/// What an encrypted page is bound to.
struct PageName {
  SetId set;
  PageIndex index = 0;
  /// Zero for a shared page, whose content never changes.
  uint64_t version = 0;
};

/// Authenticated encryption of pages under one key. The nonce is the index and the version, so the
/// caller never encrypts two contents with the same pair.
class PageCipher {
 public:
  virtual ~PageCipher() = default;

  /// `out` is kTagBytes longer than `page`.
  virtual void encrypt(const PageName& name, Bytes page, MutableBytes out) = 0;

  /// False, with `page` undefined, unless `encrypted` was made with this key and exactly this name.
  [[nodiscard]] virtual bool decrypt(const PageName& name, Bytes encrypted, MutableBytes page) = 0;
};

}  // namespace pagelend
