#pragma once

#include <condition_variable>
#include <set>

#include "files/mount/checksums.h"
#include "files/mount/rights.h"
#include "os/fuse_connection.h"
#include "seal/page_run.h"
#include "seal/seal.h"

namespace pagelend::mount {

/// Keeps the readers of an inode to one content of its file, and the kernel's cache to bytes that
/// the file still has. A new status only ends trust. Pages are then given if they are shown to
/// belong to that content: by a seal, the node's copy, or the checksums of those that were given.
///
/// Members wait for the source, and throw std::system_error. Any thread may call them, with the
/// process's own rights. `caller` is whom they ask a server as.
class Content {
 public:
  /// What the kernel may still have cached once the file is closed.
  struct Legacy {
    /// Stands for a settled version that has those bytes, if there is one.
    std::optional<Sha256> version;
    /// The seal that has checked them all.
    std::optional<Sha256> seal;
    std::shared_ptr<Given> given;
  };
  enum class Doubt : uint8_t {
    none,
    /// It has a new status, and nothing shows that its content is the same. That lasts.
    changed,
    resized,
  };
  struct State {
    struct stat status{};
    Doubt doubt = Doubt::none;
    /// Whether any change of the file would now show.
    bool is_settled = false;
    /// Its server no longer has it, and `status` is the last that it gave.
    bool is_removed = false;
    /// While the file is settled and this stays the same, so does its content.
    uint64_t era = 1;
  };
  /// Whether to believe what this machine has cached of a server's attributes, as `read` does.
  enum class Look : uint8_t { cached, fresh };

  /// A read holds this while the kernel waits for its pages.
  class Reading {
   public:
    explicit Reading(Content& content);
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading();

   private:
    Content& content_;
    uint64_t number_;
  };

  Content(const FuseConnection& kernel, Checksums& checksums, NodeId node, int file,
          const Rights& caller, const Legacy& legacy);

  int file() const { return file_.get(); }
  /// As it was opened.
  const Version& version() const { return version_; }
  /// The last that is known to have the same content.
  Version latest_version() const;
  Legacy legacy() const;
  const Given& given() const { return *given_; }
  /// For a file that had this version under an earlier server, which has given those pages.
  void inherit(const Version& earlier, std::shared_ptr<Given> given);
  /// Before the inode's first opening. `sendfile` and a mapping do not ask for the size, which may
  /// have grown since the look-up.
  void tell_size() const;

  State look(const Rights& caller, Look how);
  /// The same, and it empties the kernel's cache if the file has changed. `before_read` does so
  /// even if it may have changed unseen.
  State refresh(const Rights& caller, bool before_read);
  /// Prepares the cache for one more opening, and gives the seal that checks its pages, if any.
  /// That is `seal`, or else one that counts for all users and that an earlier opening has found.
  std::shared_ptr<const Seal> join(const Rights& caller, std::shared_ptr<const Seal> seal,
                                   bool counts_for_all);

  /// Says whether pages that have just been read from the file may be given. `era` is from before
  /// the read, and a look has followed it.
  bool admit(const PageRun& pages, uint64_t era);
  /// For pages that the seal or the node has vouched for.
  void admit_vouched(const PageRun& pages, bool are_sealed);

 private:
  std::optional<AsCaller> as(const Rights& caller) const;
  void judge(const struct stat& status);
  void try_to_settle();
  Time settles_at() const;
  void note_as_given(uint64_t first, std::span<const uint64_t> sums, bool are_sealed);
  void drop_cache(uint64_t era);

  const FuseConnection& kernel_;
  NodeId node_;
  Fd file_;
  FileSystem system_;
  Version version_;
  std::shared_ptr<Given> given_;

  /// It is held while the source is asked.
  std::mutex looking_;
  State state_;
  /// When that status was first seen.
  Time since_;
  std::unique_ptr<ChangeWatch> watch_;
  /// The watch was last asked while a change could still get the same ctime.
  bool is_within_tick_ = false;
  /// Whether a program on its server may still be filling it through a mapping.
  bool is_young_ = false;
  /// The kernel has no page from before this era.
  std::atomic<uint64_t> cached_era_ = 0;

  mutable std::mutex mutex_;
  Version latest_;
  std::optional<Sha256> settled_name_;
  uint64_t named_era_ = 0;
  std::optional<Sha256> checked_by_;
  std::shared_ptr<const Seal> common_seal_;
  std::atomic<uint64_t> reads_begun_ = 0;
  std::set<uint64_t> reads_in_hand_;
  std::condition_variable read_ended_;
};

}  // namespace pagelend::mount
