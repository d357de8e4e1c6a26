#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "core/owner/backing.h"
#include "os/fd.h"
#include "seal/change_watch.h"
#include "seal/file_system.h"
#include "seal/format.h"
#include "seal/index_folders.h"

namespace pagelend {

/// A seal that was found to belong to an open file, as that file is now. It keeps 32 bytes for each
/// megabyte of the file in memory, and reads the pages' digests when it needs them.
///
/// A file that has only been named as an index has no digests. Its fingerprint is that of its
/// identity, and a page matches if the file is seen to be unchanged after the page was read.
class Seal {
 public:
  enum class Verdict : uint8_t {
    matches,
    differs,
    /// The seal is damaged where this page's digest is.
    unknown,
  };

  /// Whose seals count for one user, beside root's.
  struct Trust {
    uid_t user = 0;
    /// The account that the administrator has named. Its seals count as root's do.
    uid_t sealer = 0;
    uint64_t max_file_bytes = SealLayout::kMaxFileBytes;
    /// The user has named the file as an index, so it needs no seal.
    bool is_named = false;
    /// The administrator has named the files in these, for all users.
    IndexFolders folders;
    /// As Config::file_servers.
    std::vector<std::string> servers;
    /// Root reads for this user, as in a mount. That user's seal checks the file's pages too, but
    /// could be forged, and so brings none of another file's.
    std::optional<uid_t> caller;
    /// The user has had the file open since it had a seal with this one. Its pages are checked
    /// against that, even if the seal no longer counts or is gone. They are then shared with
    /// nobody.
    std::optional<Sha256> fingerprint;
  };

  /// Looks beside the file, and takes `shown`, which the user has opened, if this process finds no
  /// seal there that it can read. Unless a seal or a name counts, it throws an exception whose
  /// message is a clause about the file, such as "it has no seal".
  Seal(int file, const Trust& trust, Fd shown = {});

  /// One that an earlier daemon had found for the file as it was then. It is not read until a page
  /// is checked, and counts as damaged unless it still has the `sealed` fingerprint.
  Seal(Fd seal, std::filesystem::path file_path, const Version& version, bool is_local, uid_t maker,
       const Sha256& fingerprint, const Sha256& sealed);
  int fd() const { return seal_.get(); }
  bool has_digests() const { return !watch_; }
  /// If not, nothing shows that another opening is of the same content, so each has a copy.
  bool is_shared() const { return is_shared_; }
  /// It is not shared because it `may_be_unfinished`.
  bool is_young() const { return is_young_; }
  /// Only Trust::fingerprint is left of it.
  bool is_outlived() const { return is_outlived_; }

  /// The seals of root and of the named sealer are shared by all users, and anybody else's by that
  /// user alone. One that only claims to be theirs counts as the user's own, or as one of these if
  /// the user is root or the sealer.
  static constexpr uid_t kRootAlone = UINT32_MAX;
  static constexpr uid_t kSealerAlone = UINT32_MAX - 1;
  uid_t maker() const { return maker_; }
  /// Zeros without digests.
  Sha256 sealed_fingerprint() const { return has_digests() ? header_.fingerprint : Sha256{}; }
  /// The name of its pages in the cluster.
  const Sha256& fingerprint() const { return own_name_ ? *own_name_ : header_.fingerprint; }
  const FileIdentity& file() const { return header_.file; }
  Version version() const { return {device_, header_.file}; }
  dev_t device() const { return device_; }
  uint64_t file_bytes() const { return header_.file.size; }
  const std::filesystem::path& file_path() const { return file_path_; }
  bool is_on_server() const { return is_on_server_; }
  /// Neither holds for a disk's file that was taken over from a release which did not record this.
  bool is_local() const { return is_local_; }
  /// Who may be told the file's name, beside root, unless all users may.
  std::optional<uid_t> named_only_to() const { return named_only_to_; }

  /// Digests that the seal no longer gives, as when its server has removed it, are from now on
  /// made again from the file. That takes reading a group each time. `file` stays open. Without
  /// digests, no page matches before this call.
  void fall_back_on(int file);
  int content_fd() const { return content_; }
  /// What has become of the file since it was opened. It asks the file's server.
  ChangeWatch::Verdict judge_file() const {
    return watch_ ? watch_->judge(content_) : ChangeWatch::Verdict::unknown;
  }

  /// Judges each page's bytes. It blocks on the seal's file, and any thread may call it.
  std::vector<Verdict> check(std::span<const PageRead> pages) const;
  /// The same for pages that are not in frames.
  std::vector<Verdict> check_bytes(std::span<const std::pair<uint64_t, Bytes>> pages) const;
  bool is_whole() const;
  /// Reads all of the file of `fall_back_on`.
  bool matches_content() const;
  /// Empty if there are none, or they are damaged.
  std::vector<Sha256> page_digests(uint64_t group) const;
  /// The same, but those that the seal no longer gives are made again from the file.
  std::vector<Sha256> digests_by_any_means(uint64_t group) const;

 private:
  struct Groups {
    std::mutex reading;
    /// It is empty if they are damaged.
    std::optional<std::vector<Sha256>> digests;
    std::atomic<bool> has_warned = false;
  };

  void find(const FileSystem& system, const struct stat& status, const Trust& trust, Fd shown);
  void take_word(int file, const FileSystem& system, const struct stat& status, const Trust& trust);
  void take_fingerprint(const struct stat& status, const Trust& trust);
  void read_head(const struct stat& file, uint64_t seal_bytes, uint64_t max_file_bytes);
  /// Reads them once. Throws std::system_error.
  const std::vector<Sha256>& groups() const;
  /// Empty unless the file has the group's sealed content.
  std::vector<Sha256> digests_from_content(uint64_t group) const;

  std::filesystem::path file_path_;
  Fd seal_;
  int content_ = -1;
  uid_t maker_ = 0;
  dev_t device_ = 0;
  bool is_on_server_ = false;
  bool is_local_ = false;
  bool is_shared_ = true;
  bool is_young_ = false;
  bool is_outlived_ = false;
  std::optional<uid_t> named_only_to_;
  SealHeader header_;
  /// See Trust::caller and Trust::fingerprint.
  std::optional<Sha256> own_name_;
  std::unique_ptr<ChangeWatch> watch_;
  std::unique_ptr<Groups> groups_ = std::make_unique<Groups>();
};

}  // namespace pagelend
