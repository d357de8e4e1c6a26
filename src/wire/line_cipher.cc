#include "wire/line_cipher.h"

#include <endian.h>

#include <cstring>

#include "core/base/check.h"
#include "wire/ipsec_mb.h"

namespace pagelend {
namespace {

constexpr size_t kBlockBytes = 16;
/// GCM keeps counter 1 for its own tag.
constexpr size_t kFirstGcmCounter = 2;
static_assert(kLineTagBytes == sizeof(uint64_t));

// NOLINTBEGIN(*-reinterpret-cast, *-union-access)
void apply_stream(const gcm_key_data& schedule, Aead::Nonce nonce, size_t counter, Bytes in,
                  std::byte* out) {
  const struct [[gnu::packed]] {
    uint32_t high;
    uint64_t low;
    uint32_t counter;
  } block{nonce.high, nonce.low, htobe32(counter)};
  IMB_JOB job;  // NOLINT(*-member-init): counter mode reads only these.
  job.enc_keys = schedule.expanded_keys;
  job.key_len_in_bytes = IMB_KEY_256_BYTES;
  job.src = reinterpret_cast<const uint8_t*>(in.data());
  job.dst = reinterpret_cast<uint8_t*>(out);
  job.cipher_start_src_offset_in_bytes = 0;
  job.msg_len_to_cipher_in_bytes = in.size();
  job.iv = reinterpret_cast<const uint8_t*>(&block);
  job.iv_len_in_bytes = sizeof block;
  PL_CHECK(IMB_SUBMIT_CIPHER_BURST_NOCHECK(cipher_functions(), &job, 1, IMB_CIPHER_CNTR,
                                           IMB_DIR_ENCRYPT, IMB_KEY_256_BYTES) == 1);
}
// NOLINTEND(*-reinterpret-cast, *-union-access)

}  // namespace

struct LineCipher::Schedules {
  gcm_key_data page;
  gcm_key_data mask;
  gcm_key_data hash;
};

LineCipher::LineCipher(const Key& key) : schedules_(std::make_shared<Schedules>()) {
  cipher_functions()->gcm256_pre(key.data(), &schedules_->page);
  cipher_functions()->gcm256_pre(derive_key(key, "line masks").data(), &schedules_->mask);
  cipher_functions()->ghash_pre(derive_key(key, "line hashes").data(), &schedules_->hash);
}

uint64_t LineCipher::hash(Bytes line) const {
  std::array<uint64_t, 2> digest{};
  cipher_functions()->ghash(&schedules_->hash, line.data(), line.size(), digest.data(),
                            sizeof digest);
  return digest[0];
}

void LineCipher::tag(Aead::Nonce nonce, Bytes ciphertext, MutableBytes tags) const {
  PL_CHECK(tags.size() == line_tags_bytes(ciphertext.size()));
  if (tags.empty()) return;
  for (size_t line = 0; line < tags.size() / kLineTagBytes; ++line) {
    const uint64_t digest = hash(ciphertext.subspan(line * kLineBytes, kLineBytes));
    std::memcpy(&tags[line * kLineTagBytes], &digest, kLineTagBytes);
  }
  apply_stream(schedules_->mask, nonce, 0, tags, tags.data());
}

bool LineCipher::decrypt(Aead::Nonce nonce, size_t line, Bytes encrypted,
                         MutableBytes plain) const {
  if (encrypted.size() != kEncryptedLineBytes || plain.size() != kLineBytes) return false;
  const Bytes ciphertext = encrypted.first(kLineBytes);
  std::array<uint64_t, kBlockBytes / kLineTagBytes> block{};
  uint64_t& digest = block.at(line % block.size());
  std::memcpy(&digest, &encrypted[kLineBytes], kLineTagBytes);
  const MutableBytes masked = std::as_writable_bytes(std::span(block));
  apply_stream(schedules_->mask, nonce, line / block.size(), masked, masked.data());
  if (digest != hash(ciphertext)) return false;
  apply_stream(schedules_->page, nonce, kFirstGcmCounter + line * kLineBytes / kBlockBytes,
               ciphertext, plain.data());
  return true;
}

AesPageCipher::AesPageCipher(const Key& key)
    : aead_(key), lines_(std::make_shared<LineCipher>(key)) {}

// No two sets share both a key and a version, so the nonce alone tells a line's page.
void AesPageCipher::tag_lines(const PageName& name, Bytes ciphertext, MutableBytes tags) {
  lines_->tag({name.index, name.version}, ciphertext, tags);
}

bool AesPageCipher::decrypt_line(const PageName& name, size_t line, Bytes encrypted,
                                 MutableBytes plain) {
  return lines_->decrypt({name.index, name.version}, line, encrypted, plain);
}

}  // namespace pagelend
