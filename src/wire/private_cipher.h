#pragma once

#include <map>

#include "core/owner/kept_copies.h"
#include "wire/crypto.h"

namespace pagelend {

/// The cipher of a node's private pages. It encrypts under a key that is drawn at each start. A
/// daemon that takes jobs over also has the keys of those before it, with which it only decrypts.
class PrivateCipher final : public PageCipher {
 public:
  /// `earlier` is null if no jobs are taken over.
  explicit PrivateCipher(const kept::Estate* earlier);

  /// What the versions that it encrypts start with.
  uint32_t generation() const { return generation_; }

  void encrypt(const PageName& name, Bytes page, MutableBytes out) override {
    ciphers_[generation_]->encrypt(name, page, out);
  }
  void tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) override {
    ciphers_[generation_]->tag_lines(name, ciphertext, tags);
  }
  bool decrypt(const PageName& name, Bytes encrypted, MutableBytes page) override {
    const auto& cipher = ciphers_[name.version >> kGenerationShift];
    return cipher && cipher->decrypt(name, encrypted, page);
  }
  bool decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                    MutableBytes plain) override {
    const auto& cipher = ciphers_[name.version >> kGenerationShift];
    return cipher && cipher->decrypt_line(name, line, encrypted, plain);
  }

 private:
  void add(const kept::Key& key);

  uint32_t generation_ = 0;
  std::array<std::unique_ptr<AesPageCipher>, kGenerations> ciphers_;
  std::vector<kept::Record<kept::Key>> keys_;
};

}  // namespace pagelend
