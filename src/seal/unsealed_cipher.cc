// GCM gives its key stream and its hash key away if a nonce recurs. Here neither is ever seen:
// masked blocks and hashes pass through the block cipher first.
#include "seal/unsealed_cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstring>

#include "core/base/check.h"

namespace pagelend {
namespace {

constexpr size_t kWholePage = SIZE_MAX;

enum class Direction : uint8_t { decrypt, encrypt };

void apply_aes(const Key& key, Direction direction, MutableBytes blocks) {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const bool is_new = EVP_CIPHER_CTX_get0_cipher(context.get()) == nullptr;
  // NOLINTBEGIN(*-reinterpret-cast): OpenSSL's type for bytes is unsigned char.
  auto* bytes = reinterpret_cast<unsigned char*>(blocks.data());
  PL_CHECK(EVP_CipherInit_ex(context.get(), is_new ? EVP_aes_256_ecb() : nullptr, nullptr,
                             reinterpret_cast<const unsigned char*>(key.data()), nullptr,
                             static_cast<int>(direction)) == 1);
  // NOLINTEND(*-reinterpret-cast)
  PL_CHECK(EVP_Cipher(context.get(), bytes, bytes, blocks.size()) > 0);
}

}  // namespace

UnsealedCipher::UnsealedCipher(const Key& key)
    : masks_(derive_key(key, "masks")),
      hashes_(derive_key(key, "hashes")),
      blocks_key_(derive_key(key, "blocks")),
      tags_key_(derive_key(key, "tags")) {}

void UnsealedCipher::mask(PageIndex page, size_t first_line, Bytes in, MutableBytes out) {
  std::array<std::byte, kLineBytes + kTagBytes> masked{};
  for (size_t at = 0; at < in.size(); at += kLineBytes) {
    masks_.encrypt({page, first_line + at / kLineBytes}, {}, in.subspan(at, kLineBytes), masked);
    std::copy_n(masked.begin(), kLineBytes, &out[at]);
  }
}

UnsealedCipher::Tag UnsealedCipher::tag_of(PageIndex page, size_t part, Bytes ciphertext) {
  Tag tag{};
  hashes_.encrypt({page, part}, ciphertext, {}, tag);
  apply_aes(tags_key_, Direction::encrypt, tag);
  return tag;
}

bool UnsealedCipher::open(PageIndex page, size_t part, Bytes encrypted, MutableBytes plain) {
  const Bytes tag = encrypted.subspan(plain.size());
  const Tag right = tag_of(page, part, encrypted.first(plain.size()));
  if (CRYPTO_memcmp(tag.data(), right.data(), tag.size()) != 0) return false;
  std::memmove(plain.data(), encrypted.data(), plain.size());
  apply_aes(blocks_key_, Direction::decrypt, plain);
  mask(page, part == kWholePage ? 0 : part, plain, plain);
  return true;
}

// Each set has a key of its own, and a shared page has no version.
void UnsealedCipher::encrypt(const PageName& name, Bytes page, MutableBytes out) {
  PL_CHECK(page.size() % kLineBytes == 0 && out.size() == page.size() + kTagBytes);
  const MutableBytes ciphertext = out.first(page.size());
  mask(name.index, 0, page, ciphertext);
  apply_aes(blocks_key_, Direction::encrypt, ciphertext);
  std::ranges::copy(tag_of(name.index, kWholePage, ciphertext), &out[page.size()]);
}

bool UnsealedCipher::decrypt(const PageName& name, Bytes encrypted, MutableBytes page) {
  return encrypted.size() == page.size() + kTagBytes &&
         open(name.index, kWholePage, encrypted, page);
}

void UnsealedCipher::tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) {
  for (size_t line = 0; line < tags.size() / kLineTagBytes; ++line) {
    const Tag tag = tag_of(name.index, line, ciphertext.subspan(line * kLineBytes, kLineBytes));
    std::copy_n(tag.begin(), kLineTagBytes, &tags[line * kLineTagBytes]);
  }
}

bool UnsealedCipher::decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                                  MutableBytes plain) {
  return encrypted.size() == kEncryptedLineBytes && plain.size() == kLineBytes &&
         open(name.index, line, encrypted, plain);
}

}  // namespace pagelend
