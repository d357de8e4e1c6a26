#include "seal/format.h"

#include "core/base/codec.h"
#include "os/fd.h"

namespace pagelend {

Sha256 fingerprint_of(uint64_t file_bytes, std::span<const Sha256> groups) {
  std::vector<std::byte> input;
  encode(SealHeader::kVersion, input);
  encode(file_bytes, input);
  encode(sha256(std::as_bytes(groups)), input);
  return sha256(input);
}

std::filesystem::path seal_path(const std::filesystem::path& file) {
  return file.parent_path() / ("." + file.filename().string() + kSealSuffix);
}

bool is_seal_path(const std::filesystem::path& path) {
  return path.filename().string().find(kSealSuffix) != std::string::npos;
}

size_t read_at(int file, uint64_t offset, MutableBytes out) {
  size_t done = 0;
  while (done < out.size()) {
    const ssize_t count =
        must(pread(file, &out[done], out.size() - done, static_cast<off_t>(offset + done)),
             "cannot read it");
    if (count == 0) break;
    done += count;
  }
  return done;
}

}  // namespace pagelend
