#pragma once

#include <optional>

#include "core/owner/backing.h"
#include "os/fd.h"
#include "seal/format.h"

namespace pagelend {

/// A seal that was found to belong to an open file, as that file is now. It keeps 32 bytes for each
/// megabyte of the file in memory, and reads the pages' digests when it needs them.
class Seal {
 public:
  enum class Verdict : uint8_t {
    matches,
    differs,
    /// The seal is damaged where this page's digest is.
    unknown,
  };

  /// Accepts a seal that root or `user` has made. Otherwise it throws an exception whose message is
  /// a clause about the file, such as "it has no seal".
  Seal(int file, uid_t user, uint64_t max_file_bytes = SealLayout::kMaxFileBytes);

  /// Root's seals are shared by all users, and anybody else's by that user alone. One that only
  /// claims to be root's counts as `user`'s own, or as kRootAlone's if that is root.
  static constexpr uid_t kRootAlone = UINT32_MAX;
  uid_t maker() const { return maker_; }
  const Sha256& fingerprint() const { return header_.fingerprint; }
  dev_t device() const { return device_; }
  uint64_t file_bytes() const { return header_.file.size; }
  const std::filesystem::path& file_path() const { return file_path_; }

  /// Judges each page's bytes. It blocks on the seal's file, and any thread may call it.
  std::vector<Verdict> check(std::span<const PageRead> pages) const;
  bool is_whole() const;

 private:
  /// Empty if they are damaged.
  std::vector<Sha256> page_digests(uint64_t group) const;

  std::filesystem::path file_path_;
  Fd seal_;
  uid_t maker_ = 0;
  dev_t device_ = 0;
  SealHeader header_;
  std::vector<Sha256> groups_;
};

}  // namespace pagelend
