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

// NOLINTNEXTLINE(*-reinterpret-cast): OpenSSL's type for bytes is unsigned char.
unsigned char* raw(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

void require(bool succeeded) {
  if (!succeeded) throw std::runtime_error("OpenSSL lacks SHA-256");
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

Sha256 sha256_of_parts(const std::function<Bytes()>& next) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> state(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  require(state && EVP_DigestInit(state.get(), EVP_sha256()) == 1);
  for (Bytes part = next(); !part.empty(); part = next())
    require(EVP_DigestUpdate(state.get(), part.data(), part.size()) == 1);
  Sha256 digest;
  require(EVP_DigestFinal(state.get(), raw(digest.data()), nullptr) == 1);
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

void AesPageCipher::encrypt(const PageName& name, Bytes page, MutableBytes out) {
  aead_.encrypt({name.index, name.version}, bytes_of(name.set), page, out);
}

bool AesPageCipher::decrypt(const PageName& name, Bytes encrypted, MutableBytes page) {
  return aead_.decrypt({name.index, name.version}, bytes_of(name.set), encrypted, page);
}

}  // namespace pagelend
