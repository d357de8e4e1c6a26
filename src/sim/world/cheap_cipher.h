#pragma once

#include <tsl/robin_map.h>

#include "core/base/cipher.h"

namespace pagelend::sim {

/// Binds key, name and content as the real cipher does, against accidents but not attackers.
class CheapCipher final : public PageCipher {
 public:
  enum class Audit : uint8_t {
    none,
    /// Remembers every nonce, and aborts if one is used for two different pages.
    nonces,
  };

  explicit CheapCipher(uint64_t key, Audit audit = Audit::nonces) : key_(key), audit_(audit) {}

  void encrypt(const PageName& name, Bytes page, MutableBytes out) override;
  bool decrypt(const PageName& name, Bytes encrypted, MutableBytes page) override;
  void tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) override;
  bool decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                    MutableBytes plain) override;

 private:
  uint64_t key_for(const PageName& name) const;

  uint64_t key_;
  Audit audit_;
  tsl::robin_map<uint64_t, uint64_t, Hash> tag_by_nonce_;
};

}  // namespace pagelend::sim
