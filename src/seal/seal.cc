#include "seal/seal.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

namespace pagelend {
namespace {

constexpr const char* kDamaged = "its seal is damaged";

struct stat status_of(int file) {
  struct stat status{};
  must(fstat(file, &status), "cannot examine it");
  return status;
}

template <class T>
bool read_all(int file, uint64_t offset, std::span<T> out) {
  return read_at(file, offset, std::as_writable_bytes(out)) == out.size_bytes();
}

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::runtime_error(otherwise);
}

// Anybody may have put anything under the seal's name, so it is examined before it is opened.
// A link on the way could lead through /proc to file systems that a user has mounted for
// themselves.
Fd open_seal(const std::filesystem::path& path, const struct stat& file, uid_t user) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const Fd named(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  require(static_cast<bool>(named), "it has no seal");
  const struct stat seal = status_of(named.get());
  require(S_ISREG(seal.st_mode) && seal.st_dev == file.st_dev, "it has no seal");
  require(seal.st_uid == 0 || seal.st_uid == user, "it was sealed by another user, not by root");
  require((seal.st_mode & (S_IWGRP | S_IWOTH)) == 0, "others can write its seal");
  return Fd(must(
      open(fmt::format("/proc/self/fd/{}", named.get()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC),
      "its seal cannot be read"));
}

}  // namespace

Seal::Seal(int file, uid_t user, uint64_t max_file_bytes)
    : file_path_(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file))) {
  require(!is_served_by_program(file), "it is on FUSE, where no seal counts");
  const struct stat status = status_of(file);
  seal_ = open_seal(seal_path(file_path_), status, user);
  const struct stat seal = status_of(seal_.get());
  device_ = seal.st_dev;
  maker_ = seal.st_uid;
  // The daemon or the job may have a view of its own, in which every mount is nosuid.
  if (maker_ == 0 && !has_true_owners(seal_.get()) && !has_true_owners(file)) {
    maker_ = user != 0 ? user : kRootAlone;
  }
  require(read_all(seal_.get(), 0, std::span(&header_, 1)) && header_.magic == SealHeader::kMagic,
          kDamaged);
  require(header_.version == SealHeader::kVersion && header_.page_bytes == kPageBytes,
          "it was sealed by another version of pagelend");
  require(header_.file == FileIdentity::of(status) && !is_in_memory(file),
          "it has changed since it was sealed");
  require(file_bytes() <= max_file_bytes, "it is too big for a node of this size to share");
  const SealLayout layout{file_bytes()};
  require(file_bytes() > 0 && file_bytes() <= SealLayout::kMaxFileBytes &&
              layout.seal_bytes() == static_cast<uint64_t>(seal.st_size),
          kDamaged);
  groups_.resize(layout.groups());
  require(read_all(seal_.get(), sizeof header_, std::span(groups_)), kDamaged);
  require(fingerprint_of(file_bytes(), groups_) == fingerprint(), kDamaged);
}

std::vector<Sha256> Seal::page_digests(uint64_t group) const try {
  const SealLayout layout{file_bytes()};
  std::vector<Sha256> digests(layout.pages_in(group));
  const uint64_t offset = layout.offset_of_page_digest(group * SealLayout::kGroupPages);
  if (!read_all(seal_.get(), offset, std::span(digests))) return {};
  return digest_of_group(digests) == groups_.at(group) ? digests : std::vector<Sha256>{};
} catch (const std::system_error&) {
  return {};
}

std::vector<Seal::Verdict> Seal::check(std::span<const PageRead> pages) const {
  std::vector<Verdict> verdicts;
  std::optional<uint64_t> group;
  std::vector<Sha256> digests;
  for (const PageRead& page : pages) {
    // What lies past the end was not read from the file.
    if (page.index >= SealLayout{file_bytes()}.pages()) {
      verdicts.push_back(Verdict::matches);
      continue;
    }
    if (group != page.index / SealLayout::kGroupPages) {
      group = page.index / SealLayout::kGroupPages;
      digests = page_digests(*group);
    }
    if (digests.empty()) {
      verdicts.push_back(Verdict::unknown);
    } else {
      const bool same = sha256(page.frame.bytes()) == digests[page.index % SealLayout::kGroupPages];
      verdicts.push_back(same ? Verdict::matches : Verdict::differs);
    }
  }
  return verdicts;
}

bool Seal::is_whole() const {
  for (uint64_t group = 0; group < groups_.size(); ++group) {
    if (page_digests(group).empty()) return false;
  }
  return true;
}

}  // namespace pagelend
