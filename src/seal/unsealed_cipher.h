#pragma once

#include "wire/crypto.h"

namespace pagelend {

/// For an index without a seal, where nothing proves that two loads of a page have the same bytes.
/// If they differ, their ciphertexts show only which blocks of 16 bytes do, and help no forger.
class UnsealedCipher final : public PageCipher {
 public:
  explicit UnsealedCipher(const Key& key);

  void encrypt(const PageName& name, Bytes page, MutableBytes out) override;
  bool decrypt(const PageName& name, Bytes encrypted, MutableBytes page) override;
  void tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) override;
  bool decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                    MutableBytes plain) override;

 private:
  using Tag = std::array<std::byte, kTagBytes>;

  /// Adds a stream that differs for each line of each page, or takes it away.
  void mask(PageIndex page, size_t first_line, Bytes in, MutableBytes out);
  /// `part` is a line, or the whole page.
  Tag tag_of(PageIndex page, size_t part, Bytes ciphertext);
  bool open(PageIndex page, size_t part, Bytes encrypted, MutableBytes plain);

  Aead masks_;
  Aead hashes_;
  Key blocks_key_;
  Key tags_key_;
};

}  // namespace pagelend
