#include "agent/files/repeated_reads.h"

#include <array>

namespace pagelend::agent {
namespace {

/// An entry has the top of its range's name, then a digest, and this flag.
constexpr uint64_t kNameBits = uint64_t{0xffff} << 48U;
constexpr uint64_t kGivenTwice = 1;

constinit std::array<std::atomic<uint64_t>, 65536> entries{};

uint64_t name_of(const Version& version, uint64_t offset, size_t bytes) {
  uint64_t name = 0;
  for (const uint64_t field : {bytes, version.device, version.file.inode,
                               static_cast<uint64_t>(version.file.ctime_ns), offset})
    name = mixed(name, field);
  return name;
}

}  // namespace

RepeatedRead::RepeatedRead(const Version& version, uint64_t offset, size_t bytes)
    : name_(name_of(version, offset, bytes)),
      place_(&entries[name_ % entries.size()]),
      entry_(*place_) {}

bool RepeatedRead::is_known() const { return entry_ != 0 && ((entry_ ^ name_) & kNameBits) == 0; }

bool RepeatedRead::is_frequent() const { return is_known() && (entry_ & kGivenTwice) != 0; }

uint64_t RepeatedRead::entry_for(Digest digest) const {
  const uint64_t folded =
      mixed(mixed(name_, static_cast<uint64_t>(digest)), static_cast<uint64_t>(digest >> 64U));
  return (name_ & kNameBits) | (folded & ~kNameBits & ~kGivenTwice);
}

bool RepeatedRead::matches(Digest digest) const {
  return entry_for(digest) == (entry_ & ~kGivenTwice);
}

// Most ranges are read once, and cost no digest.
void RepeatedRead::was_checked(Digest digest) const {
  *place_ = is_known() ? entry_for(digest) | kGivenTwice : name_ & kNameBits;
}

}  // namespace pagelend::agent
