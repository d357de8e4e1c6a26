#include "agent/files/repeated_reads.h"

#include <algorithm>
#include <array>

namespace pagelend::agent {
namespace {

/// An entry has the top of its range's name, then a digest, and this flag.
constexpr uint64_t kNameBits = uint64_t{0xffff} << 48U;
constexpr uint64_t kGivenTwice = 1;

constinit std::array<std::atomic<uint64_t>, 65536> entries{};

uint64_t mixed(uint64_t digest, uint64_t word) {
  const auto product = __uint128_t{digest ^ word} * 0x9e3779b97f4a7c15U;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64U);
}

uint64_t name_of(const struct stat& file, off_t offset, size_t bytes) {
  uint64_t name = mixed(mixed(mixed(0, bytes), file.st_dev), file.st_ino);
  for (const long field : {file.st_ctim.tv_sec, file.st_ctim.tv_nsec, offset})
    name = mixed(name, field);
  return name;
}

}  // namespace

uint64_t digest_of(std::span<const iovec> parts, size_t bytes) {
  uint64_t digest = bytes;
  for (const iovec& part : parts) {
    std::span rest(static_cast<const uint8_t*>(part.iov_base), std::min(part.iov_len, bytes));
    bytes -= rest.size();
    for (uint64_t word = 0; rest.size() >= sizeof word; rest = rest.subspan(sizeof word)) {
      __builtin_memcpy(&word, rest.data(), sizeof word);
      digest = mixed(digest, word);
    }
    for (const uint8_t byte : rest) digest = mixed(digest, byte);
  }
  return digest;
}

RepeatedRead::RepeatedRead(const struct stat& file, off_t offset, size_t bytes)
    : bytes_(bytes),
      name_(name_of(file, offset, bytes)),
      place_(&entries[name_ % entries.size()]),
      entry_(*place_) {}

bool RepeatedRead::is_known() const { return entry_ != 0 && ((entry_ ^ name_) & kNameBits) == 0; }

bool RepeatedRead::is_frequent() const { return is_known() && (entry_ & kGivenTwice) != 0; }

uint64_t RepeatedRead::entry_for(std::span<const iovec> parts) const {
  return (name_ & kNameBits) | (mixed(digest_of(parts, bytes_), name_) & ~kNameBits & ~kGivenTwice);
}

bool RepeatedRead::matches(std::span<const iovec> parts) const {
  return entry_for(parts) == (entry_ & ~kGivenTwice);
}

// Most ranges are read once, and cost no digest.
void RepeatedRead::came_from_node(std::span<const iovec> parts) const {
  if (bytes_ > kMaxBytes) return;
  *place_ = is_known() ? entry_for(parts) | kGivenTwice : name_ & kNameBits;
}

}  // namespace pagelend::agent
