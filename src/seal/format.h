#pragma once

#include <filesystem>
#include <vector>

#include "abi/seal_layout.h"
#include "abi/seal_suffix.h"
#include "seal/version.h"
#include "wire/crypto.h"

namespace pagelend {

inline Sha256 digest_of_group(std::span<const Sha256> pages) {
  return sha256(std::as_bytes(pages));
}
Sha256 fingerprint_of(uint64_t file_bytes, std::span<const Sha256> groups);

/// The seal is a hidden file beside the one that it seals.
std::filesystem::path seal_path(const std::filesystem::path& file);
bool is_seal_path(const std::filesystem::path& path);

/// Reads until `out` is full or the file ends. Throws std::system_error.
size_t read_at(int file, uint64_t offset, MutableBytes out);

}  // namespace pagelend
