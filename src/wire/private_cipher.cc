#include "wire/private_cipher.h"

namespace pagelend {

PrivateCipher::PrivateCipher(const kept::Estate* earlier) {
  if (earlier != nullptr) {
    generation_ = (earlier->root().the<kept::Eras>()->generation + 1) % kGenerations;
    for (const auto& key : earlier->root().all<kept::Key>()) {
      if (key->generation != generation_) add(*key);
    }
  }
  add({generation_, random_key()});
}

void PrivateCipher::add(const kept::Key& key) {
  ciphers_.at(key.generation) = std::make_unique<AesPageCipher>(key.key);
  keys_.emplace_back(0, key);
}

}  // namespace pagelend
