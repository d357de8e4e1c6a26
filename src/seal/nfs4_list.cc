#include "seal/nfs4_list.h"

#include <arpa/inet.h>
#include <linux/limits.h>
#include <linux/nfs4.h>
#include <sys/xattr.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "core/base/codec.h"

namespace pagelend {
namespace {

struct Entry {
  uint32_t type = 0;
  bool is_group = false;
  bool is_for_reading = false;
  std::string who;

  bool operator==(const Entry&) const = default;
};

bool take(Bytes& in, uint32_t& number) {
  if (!decode(in, number)) return false;
  number = ntohl(number);
  return true;
}

/// The entries that the mode does not stand for, or nothing if the list cannot be had. It comes as
/// in RFC 7530, section 6.2.1.
std::optional<std::vector<Entry>> named_entries(int file) {
  std::vector<std::byte> list(XATTR_SIZE_MAX);
  std::vector<Entry> entries;
  const ssize_t bytes = fgetxattr(file, "system.nfs4_acl", list.data(), list.size());
  if (bytes < 0)
    return errno == ENOTSUP || errno == ENODATA ? std::optional(entries) : std::nullopt;
  Bytes in(list.data(), static_cast<size_t>(bytes));
  uint32_t count = 0;
  if (!take(in, count)) return std::nullopt;
  for (; count > 0; --count) {
    std::array<uint32_t, 4> numbers{};
    if (!std::ranges::all_of(numbers, [&](uint32_t& number) { return take(in, number); }))
      return std::nullopt;
    const auto [type, flags, rights, length] = numbers;
    const size_t padded = (size_t{length} + 3) / 4 * 4;
    if (padded > in.size()) return std::nullopt;
    const std::string who(reinterpret_cast<const char*>(in.data()), length);
    in = in.subspan(padded);
    if (who == "OWNER@" || who == "GROUP@" || who == "EVERYONE@") continue;
    entries.push_back(
        {type, (flags & NFS4_ACE_IDENTIFIER_GROUP) != 0, (rights & NFS4_ACE_READ_DATA) != 0, who});
  }
  return entries;
}

}  // namespace

// The seal has the entries of its folder. Its present mode may hide their right to read.
bool nfs4_lists_admit_no_other(int file, int seal, bool is_public) {
  const auto of_file = named_entries(file);
  const auto of_seal = named_entries(seal);
  if (!of_file || !of_seal) return false;
  const auto shuts_out = [](const Entry& entry) {
    return entry.type == NFS4_ACE_ACCESS_DENIED_ACE_TYPE && entry.is_for_reading;
  };
  const auto lets_other_in = [&](Entry entry) {
    entry.is_for_reading = true;
    return entry.type == NFS4_ACE_ACCESS_ALLOWED_ACE_TYPE &&
           std::ranges::count(*of_file, entry) == 0;
  };
  return std::ranges::none_of(*of_file, shuts_out) &&
         (is_public || std::ranges::none_of(*of_seal, lets_other_in));
}

}  // namespace pagelend
