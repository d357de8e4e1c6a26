#include "sim/world/cheap_cipher.h"

#include "core/base/check.h"
#include "sim/world/content.h"

namespace pagelend::sim {
namespace {

using Tag = std::array<uint64_t, 2>;
static_assert(sizeof(Tag) == kTagBytes);

Tag tag_of(uint64_t key, Bytes ciphertext) {
  const uint64_t hash = hash_bytes(key, ciphertext);
  return {hash, mix(hash + key)};
}

void apply_stream(uint64_t key, Bytes in, MutableBytes out) {
  for (size_t offset = 0; offset < in.size(); offset += sizeof key) {
    uint64_t word = 0;
    std::memcpy(&word, &in[offset], sizeof word);
    word ^= key;
    std::memcpy(&out[offset], &word, sizeof word);
  }
}

}  // namespace

void CheapCipher::encrypt(const PageName& name, Bytes page, MutableBytes out) {
  PL_CHECK(out.size() == page.size() + kTagBytes);
  const uint64_t key = key_for(name);
  apply_stream(key, page, out);
  const Tag tag = tag_of(key, out.first(page.size()));
  std::memcpy(&out[page.size()], tag.data(), kTagBytes);
  if (audit_ == Audit::none) return;
  const uint64_t nonce = mix(mix(name.version + 1) + name.index);
  const bool nonce_names_one_page =
      tag_by_nonce_.try_emplace(nonce, tag[0]).first->second == tag[0];
  PL_CHECK(nonce_names_one_page);
}

bool CheapCipher::decrypt(const PageName& name, Bytes encrypted, MutableBytes page) {
  if (encrypted.size() != page.size() + kTagBytes) return false;
  const uint64_t key = key_for(name);
  const Bytes ciphertext = encrypted.first(page.size());
  const Tag tag = tag_of(key, ciphertext);
  apply_stream(key, ciphertext, page);
  return std::memcmp(&encrypted[page.size()], tag.data(), kTagBytes) == 0;
}

void CheapCipher::tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) {
  for (size_t line = 0; line < tags.size() / kLineTagBytes; ++line) {
    const Tag tag = tag_of(key_for(name) + line, ciphertext.subspan(line * kLineBytes, kLineBytes));
    std::memcpy(&tags[line * kLineTagBytes], tag.data(), kLineTagBytes);
  }
}

bool CheapCipher::decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                               MutableBytes plain) {
  if (encrypted.size() != kEncryptedLineBytes) return false;
  const Tag tag = tag_of(key_for(name) + line, encrypted.first(kLineBytes));
  apply_stream(key_for(name), encrypted.first(kLineBytes), plain);
  return std::memcmp(&encrypted[kLineBytes], tag.data(), kLineTagBytes) == 0;
}

uint64_t CheapCipher::key_for(const PageName& name) const {
  return mix(mix(mix(key_ + Hash()(name.set)) + name.index) + name.version);
}

}  // namespace pagelend::sim
