#include "seal/nfs4_list.h"

#include <arpa/inet.h>
#include <linux/limits.h>
#include <linux/nfs4.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <string>
#include <vector>

#include "core/base/codec.h"
#include "seal/file_system.h"

namespace pagelend {
namespace {

struct Entry {
  bool allows = false;
  bool is_group = false;
  uint32_t rights = 0;
  std::string who;

  bool is_named() const { return who != "OWNER@" && who != "GROUP@" && who != "EVERYONE@"; }
};
using List = std::vector<Entry>;

constexpr mode_t kAllReaders = S_IRGRP | S_IROTH;

bool take(Bytes& in, uint32_t& number) {
  if (!decode(in, number)) return false;
  number = ntohl(number);
  return true;
}

/// The entries that apply to the file itself, or nothing if the list cannot be had. It comes as in
/// RFC 7530, section 6.2.1.
std::optional<List> list_of(const std::filesystem::path& file) {
  std::vector<std::byte> list(XATTR_SIZE_MAX);
  List entries;
  const ssize_t bytes = getxattr(file.c_str(), "system.nfs4_acl", list.data(), list.size());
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
    if (type > NFS4_ACE_ACCESS_DENIED_ACE_TYPE || (flags & NFS4_ACE_INHERIT_ONLY_ACE) != 0)
      continue;
    entries.push_back({type == NFS4_ACE_ACCESS_ALLOWED_ACE_TYPE,
                       (flags & NFS4_ACE_IDENTIFIER_GROUP) != 0, rights, who});
  }
  return entries;
}

/// S_IRGRP if all of the file's group have that right, and S_IROTH unless the list takes it from
/// any other user. The group's bits of the mode do not tell, since they may be a mask.
mode_t classes_with(uint32_t right, const List& list) {
  if (list.empty()) return kAllReaders;
  mode_t allowed = 0;
  mode_t denied = 0;
  for (const Entry& entry : list) {
    if ((entry.rights & right) == 0 || entry.who == "OWNER@") continue;
    if (entry.is_named() && !entry.allows) return 0;
    if (entry.is_named()) continue;
    const mode_t undecided = (entry.who == "GROUP@" ? S_IRGRP : kAllReaders) & ~(allowed | denied);
    (entry.allows ? allowed : denied) |= undecided;
  }
  return allowed | (S_IROTH & ~denied);
}

bool is_mounted_without_lists(int file) {
  const dev_t device = fresh_status(file).st_dev;
  const std::string number = fmt::format(" {}:{} ", major(device), minor(device));
  std::ifstream lines("/proc/self/mountinfo");
  for (std::string line; std::getline(lines, line);) {
    if (line.find(",noacl", line.find(" - nfs ", line.find(number))) != std::string::npos)
      return true;
  }
  return false;
}

}  // namespace

// The seal has the entries of its folder. Its present mode may hide their right to read.
mode_t readers_within_nfs_lists(int file, int seal, mode_t readers) {
  const auto of_file = list_of(name_in_proc(file));
  const auto of_seal = list_of(name_in_proc(seal));
  // Such a mount hides a list that denies one user a file which all others may read.
  if (!of_file || !of_seal || is_mounted_without_lists(file)) return 0;
  readers &= classes_with(NFS4_ACE_READ_DATA, *of_file);
  if (readers == kAllReaders) return readers;
  const auto lets_other_in = [&](const Entry& entry) {
    return entry.allows && entry.is_named() &&
           std::ranges::none_of(*of_file, [&](const Entry& own) {
             return own.allows && own.is_group == entry.is_group && own.who == entry.who &&
                    (own.rights & NFS4_ACE_READ_DATA) != 0;
           });
  };
  return std::ranges::any_of(*of_seal, lets_other_in) ? 0 : readers;
}

bool nfs4_list_shuts_anybody_out(const std::filesystem::path& path, bool is_folder) {
  const auto list = list_of(path);
  return !list || classes_with(NFS4_ACE_READ_DATA, *list) != kAllReaders ||
         (is_folder && classes_with(NFS4_ACE_EXECUTE, *list) != kAllReaders);
}

}  // namespace pagelend
