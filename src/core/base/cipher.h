#pragma once

#include <memory>

#include "core/base/lines.h"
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

  /// Gives each line of a page that `encrypt` has made a tag of its own.
  virtual void tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) = 0;
  /// False unless `encrypted` is that line of exactly that page, followed by its tag.
  [[nodiscard]] virtual bool decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                                          MutableBytes plain) = 0;

  /// Makes a page as lenders keep it: its ciphertext, its tag, and the tags of its lines.
  void encrypt_for_lender(const PageName& name, Bytes page, MutableBytes out) {
    encrypt(name, page, out.first(page.size() + kTagBytes));
    tag_lines(name, out.first(page.size()), out.subspan(page.size() + kTagBytes));
  }
};

}  // namespace pagelend
