#include <openssl/crypto.h>

#include "core/base/check.h"
#include "wire/crypto.h"
#include "wire/ipsec_mb.h"

namespace pagelend {
namespace {

void apply(aes_gcm_enc_dec_t direction, const gcm_key_data& schedule, Aead::Nonce nonce,
           Bytes associated, Bytes in, std::byte* out, std::byte* tag) {
  std::array<uint8_t, sizeof nonce.high + sizeof nonce.low> iv{};
  std::memcpy(iv.data(), &nonce.high, sizeof nonce.high);
  std::memcpy(&iv[sizeof nonce.high], &nonce.low, sizeof nonce.low);
  gcm_context_data context{};
  // NOLINTBEGIN(*-reinterpret-cast)
  direction(&schedule, &context, reinterpret_cast<uint8_t*>(out),
            reinterpret_cast<const uint8_t*>(in.data()), in.size(), iv.data(),
            reinterpret_cast<const uint8_t*>(associated.data()), associated.size(),
            reinterpret_cast<uint8_t*>(tag), kTagBytes);
  // NOLINTEND(*-reinterpret-cast)
}

}  // namespace

Aead::Aead(const Key& key) : schedule_(std::make_shared<gcm_key_data>()) { set_key(key); }

void Aead::set_key(const Key& key) { cipher_functions()->gcm256_pre(key.data(), schedule_.get()); }

void Aead::encrypt(Nonce nonce, Bytes associated, Bytes plain, MutableBytes out) {
  PL_CHECK(out.size() == plain.size() + kTagBytes);
  apply(cipher_functions()->gcm256_enc, *schedule_, nonce, associated, plain, out.data(),
        out.last(kTagBytes).data());
}

bool Aead::decrypt(Nonce nonce, Bytes associated, Bytes encrypted, MutableBytes plain) {
  if (encrypted.size() != plain.size() + kTagBytes) return false;
  // The library leaves the tag alone if it refuses its arguments, so it starts out wrong.
  std::array<std::byte, kTagBytes> tag{~encrypted[plain.size()]};
  apply(cipher_functions()->gcm256_dec, *schedule_, nonce, associated,
        encrypted.first(plain.size()), plain.data(), tag.data());
  return CRYPTO_memcmp(tag.data(), encrypted.last(kTagBytes).data(), kTagBytes) == 0;
}

}  // namespace pagelend
