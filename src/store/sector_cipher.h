#pragma once

#include <memory>

#include "store/disk.h"

struct evp_cipher_ctx_st;  // NOLINT(readability-identifier-naming): the library names it.

namespace pagelend {

/// AES-XTS, which needs no nonce and adds no byte. The same content at the same offset gives the
/// same bytes, so a page may be read while it is written again, and that write may be cut short.
class SectorCipher {
 public:
  /// It encrypts for a write, and decrypts for a read.
  SectorCipher(const DiskKey& key, Transfer::Kind kind);

  /// `in` is whole sectors that lie at `offset` in the file. For a read, `out` is the same memory,
  /// and a hole stays zeros.
  void apply(uint64_t offset, Bytes in, std::byte* out);

 private:
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

}  // namespace pagelend
