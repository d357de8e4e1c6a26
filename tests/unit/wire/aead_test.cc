#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <vector>

#include "wire/crypto.h"

namespace pagelend {
namespace {

using Data = std::vector<unsigned char>;

/// AES-256-GCM by an independent implementation.
Data by_openssl(const Data& key, const Data& iv, const Data& associated, const Data& plain) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  Data out(plain.size() + kTagBytes);
  int length = 0;
  EVP_EncryptInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, key.data(), iv.data());
  EVP_EncryptUpdate(context.get(), nullptr, &length, associated.data(),
                    static_cast<int>(associated.size()));
  EVP_EncryptUpdate(context.get(), out.data(), &length, plain.data(),
                    static_cast<int>(plain.size()));
  EVP_EncryptFinal_ex(context.get(), &out[plain.size()], &length);
  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, &out[plain.size()]);
  return out;
}

TEST(Aead, IsStandardGcmAndNoticesAnyFlippedBit) {
  Random random(1);
  const auto draw = [&](size_t size) {
    Data data(size);
    for (auto& byte : data) byte = static_cast<unsigned char>(random());
    return data;
  };
  const auto bytes = [](Data& data) { return std::as_writable_bytes(std::span(data)); };
  for (const size_t size : {0, 1, 15, 16, 17, 255, 769, 8192}) {
    const Data key_bytes = draw(sizeof(Key));
    const Data iv = draw(12);
    Data associated = draw(size % 40);
    Data plain = draw(size);
    Key key;
    Aead::Nonce nonce;
    std::memcpy(key.data(), key_bytes.data(), sizeof key);
    std::memcpy(&nonce.high, iv.data(), 4);
    std::memcpy(&nonce.low, &iv[4], 8);
    Aead aead(key);
    Data encrypted(size + kTagBytes);
    aead.encrypt(nonce, bytes(associated), bytes(plain), bytes(encrypted));
    EXPECT_EQ(encrypted, by_openssl(key_bytes, iv, associated, plain)) << size;
    Data back(size);
    EXPECT_TRUE(aead.decrypt(nonce, bytes(associated), bytes(encrypted), bytes(back)));
    EXPECT_EQ(back, plain);
    encrypted[random() % encrypted.size()] ^= 1U << random() % 8;
    EXPECT_FALSE(aead.decrypt(nonce, bytes(associated), bytes(encrypted), bytes(back)));
  }
}

}  // namespace
}  // namespace pagelend
