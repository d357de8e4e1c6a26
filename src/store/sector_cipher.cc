#include "store/sector_cipher.h"

#include <openssl/evp.h>

#include <algorithm>

#include "core/base/check.h"

namespace pagelend {
namespace {

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

bool is_hole(Bytes sector) {
  return std::ranges::all_of(sector, [](std::byte each) { return each == std::byte{}; });
}

}  // namespace

SectorCipher::SectorCipher(const DiskKey& key, Transfer::Kind kind)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  static const EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-128-XTS", nullptr);
  PL_CHECK(context_ && EVP_CipherInit_ex2(context_.get(), algorithm, raw(key.data()), nullptr,
                                          kind == Transfer::Kind::write, nullptr) == 1);
}

void SectorCipher::apply(uint64_t offset, Bytes in, std::byte* out) {
  PL_CHECK(offset % kSectorBytes == 0 && in.size() % kSectorBytes == 0);
  const bool decrypts = EVP_CIPHER_CTX_is_encrypting(context_.get()) == 0;
  for (size_t at = 0; at < in.size(); at += kSectorBytes) {
    if (decrypts && is_hole(in.subspan(at, kSectorBytes))) continue;
    const std::array<uint64_t, 2> sector{(offset + at) / kSectorBytes};
    int bytes = 0;
    PL_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, raw(&sector), -1, nullptr) == 1);
    PL_CHECK(EVP_CipherUpdate(context_.get(), raw(out + at), &bytes, raw(&in[at]), kSectorBytes));
  }
}

}  // namespace pagelend
