#pragma once

// Keys, hashes and encryption. A failure inside a library is thrown as std::runtime_error.

#include <functional>
#include <memory>
#include <string_view>

#include "core/base/cipher.h"
#include "core/base/types.h"

struct gcm_key_data;  // NOLINT(readability-identifier-naming): the library names it.

namespace pagelend {

using Key = std::array<std::byte, 32>;

/// These five may be called from any thread.
Key random_key();
BootId random_boot_id();
Sha256 sha256(Bytes data);
/// The same of all that `next` gives, until that is empty.
Sha256 sha256_of_parts(const std::function<Bytes()>& next);
/// A key of its own for each purpose and subject (HMAC-SHA-256). It tells nothing of `parent`.
Key derive_key(const Key& parent, std::string_view purpose, Bytes subject = {});

/// AES-256-GCM with a tag of kTagBytes behind the ciphertext. One thread at a time.
class Aead {
 public:
  struct Nonce {
    uint32_t high = 0;
    uint64_t low = 0;
  };

  explicit Aead(const Key& key);
  Aead(const Aead&) = delete;
  Aead& operator=(const Aead&) = delete;
  void set_key(const Key& key);

  /// `out` is kTagBytes longer than `plain`. A nonce is never used for two contents under one key.
  void encrypt(Nonce nonce, Bytes associated, Bytes plain, MutableBytes out);

  /// False, with `plain` undefined, if anything differs from what was encrypted. `plain` may start
  /// where `encrypted` does.
  [[nodiscard]] bool decrypt(Nonce nonce, Bytes associated, Bytes encrypted, MutableBytes plain);

 private:
  std::shared_ptr<gcm_key_data> schedule_;
};

class LineCipher;

/// The daemon's PageCipher. For private pages, give it `random_key()`.
class AesPageCipher final : public PageCipher {
 public:
  explicit AesPageCipher(const Key& key);

  void encrypt(const PageName& name, Bytes page, MutableBytes out) override;
  bool decrypt(const PageName& name, Bytes encrypted, MutableBytes page) override;
  void tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) override;
  bool decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                    MutableBytes plain) override;

 private:
  Aead aead_;
  std::shared_ptr<LineCipher> lines_;
};

}  // namespace pagelend
