#include "wire/crypto.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <sys/random.h>

#include <stdexcept>
#include <vector>

#include "core/base/check.h"
#include "os/fd.h"

namespace pagelend {
namespace {

// NOLINTBEGIN(*-reinterpret-cast): OpenSSL's type for bytes is unsigned char.
const unsigned char* raw(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}
unsigned char* raw(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
// NOLINTEND(*-reinterpret-cast)

void require(bool succeeded) {
  if (!succeeded) throw std::runtime_error("OpenSSL lacks AES-256-GCM or SHA-256");
}

template <class T>
T random_value() {
  T value;
  PL_CHECK(must(getrandom(&value, sizeof value, 0), "getrandom") == sizeof value);
  return value;
}

Bytes bytes_of(const SetId& set) { return std::as_bytes(std::span(&set, 1)); }

}  // namespace

Key random_key() { return random_value<Key>(); }
BootId random_boot_id() { return random_value<BootId>(); }

Sha256 sha256(Bytes data) {
  // Looking the algorithm up on each call would cost a lock that all threads share.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Sha256 digest;
  require(EVP_Digest(data.data(), data.size(), raw(digest.data()), nullptr, algorithm, nullptr) ==
          1);
  return digest;
}

Key derive_key(const Key& parent, std::string_view purpose, Bytes subject) {
  const Bytes label = std::as_bytes(std::span(purpose));
  std::vector<std::byte> input(label.size() + 1 + subject.size());
  std::ranges::copy(subject, std::ranges::copy(label, input.begin()).out + 1);
  Key key;
  require(HMAC(EVP_sha256(), parent.data(), sizeof parent, raw(input.data()), input.size(),
               raw(key.data()), nullptr) != nullptr);
  return key;
}

Aead::Aead(const Key& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  require(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr,
                                         raw(key.data()), nullptr) == 1);
}

void Aead::set_key(const Key& key) {
  require(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, raw(key.data()), nullptr) == 1);
}

void Aead::apply(bool encrypting, Nonce nonce, Bytes associated, Bytes in, MutableBytes out) {
  std::array<unsigned char, sizeof nonce.high + sizeof nonce.low> iv{};
  std::memcpy(iv.data(), &nonce.high, sizeof nonce.high);
  std::memcpy(&iv[sizeof nonce.high], &nonce.low, sizeof nonce.low);
  int length = 0;
  require(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, iv.data(),
                            encrypting ? 1 : 0) == 1 &&
          EVP_CipherUpdate(context_.get(), nullptr, &length, raw(associated.data()),
                           static_cast<int>(associated.size())) == 1);
  if (in.empty()) return;
  require(EVP_CipherUpdate(context_.get(), raw(out.data()), &length, raw(in.data()),
                           static_cast<int>(in.size())) == 1);
}

void Aead::encrypt(Nonce nonce, Bytes associated, Bytes plain, MutableBytes out) {
  PL_CHECK(out.size() == plain.size() + kTagBytes);
  apply(true, nonce, associated, plain, out);
  std::byte* tag = out.last(kTagBytes).data();
  int length = 0;
  require(EVP_EncryptFinal_ex(context_.get(), raw(tag), &length) == 1 &&
          EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

bool Aead::decrypt(Nonce nonce, Bytes associated, Bytes encrypted, MutableBytes plain) {
  if (encrypted.size() != plain.size() + kTagBytes) return false;
  std::array<std::byte, kTagBytes> tag{};
  std::ranges::copy(encrypted.last(kTagBytes), tag.begin());
  apply(false, nonce, associated, encrypted.first(plain.size()), plain);
  require(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1);
  int length = 0;
  return EVP_DecryptFinal_ex(context_.get(), raw(tag.data()), &length) == 1;
}

void AesPageCipher::encrypt(const PageName& name, Bytes page, MutableBytes out) {
  aead_.encrypt({name.index, name.version}, bytes_of(name.set), page, out);
}

bool AesPageCipher::decrypt(const PageName& name, Bytes encrypted, MutableBytes page) {
  return aead_.decrypt({name.index, name.version}, bytes_of(name.set), encrypted, page);
}

}  // namespace pagelend
