#include "agent/files/seal_check.h"

#include <algorithm>
#include <utility>

#include "agent/base/apart.h"
#include "agent/base/sha256.h"

namespace pagelend::agent {
namespace {

uint64_t name_of(uint32_t tag, uint64_t number) { return uint64_t{tag} << 32U | number; }

template <class T>
bool read_all(long fd, uint64_t offset, std::span<T> out) {
  return std::cmp_equal(sys(SYS_pread64, fd, out.data(), out.size_bytes(), offset),
                        out.size_bytes());
}

}  // namespace

std::span<std::byte, kPageBytes> SealCheck::room() {
  static_assert(sizeof(SealPath) <= kPageBytes);
  page_name_ = 0;
  return page_;
}

long SealCheck::open_with_header(int fd, SealHeader& header) {
  const long seal = open_seal(fd, room_for_path());
  if (failed(seal)) return seal;
  if (read_all(seal, 0, std::span(&header, 1)) && header.magic == SealHeader::kMagic) return seal;
  sys(SYS_close, seal);
  return -EINVAL;
}

Sha256 SealCheck::fingerprint_beside(int fd, const pagelend::FileIdentity& file) {
  SealHeader header;
  const long seal = open_with_header(fd, header);
  if (failed(seal)) return {};
  sys(SYS_close, seal);
  return header.file == file ? header.fingerprint : Sha256{};
}

SealCheck::Verdict SealCheck::read_group(int fd, const pagelend::FileIdentity& file, uint32_t tag,
                                         uint64_t group) {
  SealHeader header;
  const long seal = open_with_header(fd, header);
  if (failed(seal)) return Verdict::unknown;
  const SealLayout layout{file.size};
  const std::span digests(reinterpret_cast<Sha256*>(room().data()), layout.pages_in(group));
  Sha256 of_group{};
  const bool is_read =
      read_all(seal, layout.offset_of_page_digest(group * SealLayout::kGroupPages), digests) &&
      read_all(seal, sizeof header + group * sizeof of_group, std::span(&of_group, 1));
  sys(SYS_close, seal);
  if (reads::tag_of(header.fingerprint) != tag) {
    const bool is_sealed_anew = header.file.inode == file.inode && header.file != file;
    return is_sealed_anew ? Verdict::differs : Verdict::unknown;
  }
  return is_read && own_sha256(std::as_bytes(digests)) == of_group ? Verdict::matches
                                                                   : Verdict::unknown;
}

SealCheck::Verdict SealCheck::check(int fd, const pagelend::FileIdentity& file, uint32_t tag,
                                    std::span<std::byte> bytes, uint64_t offset, Node& node) {
  using Status = reads::Client::Status;
  while (!bytes.empty()) {
    const uint64_t page = offset / kPageBytes;
    const std::span part = bytes.first(std::min(bytes.size(), kPageBytes - offset % kPageBytes));
    const std::span ours = std::span(page_).subspan(offset % kPageBytes, part.size());
    bytes = bytes.subspan(part.size());
    offset += part.size();
    if (page_name_ == name_of(tag, page) && std::ranges::equal(part, ours)) continue;
    const uint64_t group = page / SealLayout::kGroupPages;
    if (group_name_ != name_of(tag, group)) {
      const std::span whole = room().first(SealLayout{file.size}.pages_in(group) * sizeof(Sha256));
      if (node.client != nullptr && node.status == Status::ok)
        node.status = node.client->digests(node.handle, group, whole, node.waiter);
      if (node.client == nullptr || node.status != Status::ok) {
        Verdict read = Verdict::unknown;
        try_apart([&] { read = read_group(fd, file, tag, group); }, fd);
        if (read != Verdict::matches) return read;
      }
      for (size_t i = 0; i < whole.size() / sizeof(Sha256); ++i)
        __builtin_memcpy(digests_[i].data(), &whole[i * sizeof(Sha256)], sizeof digests_[i]);
      group_name_ = name_of(tag, group);
    }
    const auto is_sealed = [&digest = digests_[page % SealLayout::kGroupPages]](Bytes whole) {
      return std::equal(digest.begin(), digest.end(), own_sha256(whole).begin());
    };
    if (part.size() == kPageBytes && is_sealed(part)) continue;
    const long count = sys(SYS_pread64, fd, room().data(), kPageBytes, page * kPageBytes);
    std::ranges::fill(room().subspan(std::max(count, 0L)), std::byte{});
    if (!is_sealed(page_)) return Verdict::differs;
    page_name_ = name_of(tag, page);
    __builtin_memcpy(part.data(), ours.data(), ours.size());
  }
  return Verdict::matches;
}

}  // namespace pagelend::agent
