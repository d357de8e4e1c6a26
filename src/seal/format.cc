#include "seal/format.h"

#include <algorithm>

#include "core/base/codec.h"
#include "os/fd.h"

namespace pagelend {
namespace {

int64_t nanoseconds(const timespec& time) {
  return static_cast<int64_t>(static_cast<uint64_t>(time.tv_sec) * std::nano::den + time.tv_nsec);
}

}  // namespace

FileIdentity FileIdentity::of(const struct stat& status) {
  return {static_cast<uint64_t>(status.st_size), status.st_ino, nanoseconds(status.st_ctim),
          nanoseconds(status.st_mtim)};
}

Duration FileIdentity::tick() const {
  return ctime_ns % std::nano::den == 0 ? Duration(2s) : Duration(20ms);
}

Duration FileIdentity::age() const {
  return std::chrono::system_clock::now().time_since_epoch() - Duration(ctime_ns);
}

Duration FileIdentity::rest_of_tick() const { return std::min(tick() - age(), tick()); }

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
