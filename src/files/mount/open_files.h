#pragma once

#include <future>
#include <set>

#include "files/mount/inodes.h"
#include "files/mount/mount.h"
#include "files/mount/open_file.h"

namespace pagelend::mount {

/// The regular files that programs have open. Those of one inode share its cache, and so one
/// Content. Any thread may use it, with the process's own rights. Members wait for the source, and
/// throw std::system_error.
class OpenFiles {
 public:
  /// It takes over an earlier server's openings, and starts a thread that lasts for ever.
  OpenFiles(const FuseConnection& kernel, Ledger& ledger, Openings& openings, Records& records,
            Inodes& inodes, const Settings& settings);

  /// Fills in a reserved opening, and publishes it. `thread` is the caller, or zero.
  void open(Ledger::Opening& opening, uint32_t thread);
  std::shared_ptr<OpenFile> at(uint64_t handle);
  /// Frees the opening, which may be a folder's. Closing what it gives may wait for the source.
  std::shared_ptr<OpenFile> release(Ledger::Opening& opening);

  /// Whether a new opener of that inode would get what the file `found` has now.
  bool is_up_to_date(NodeId node, const Version& found, const Rights& caller);
  /// Whether that thread's open of the inode's name has just been sent back for a new look-up.
  bool is_trying_again(uint32_t thread, NodeId node);
  bool is_open(NodeId node);
  /// Null unless it is open, and within this server's reach.
  std::shared_ptr<Content> content_of(NodeId node);
  /// The kernel has dropped the inode.
  void forget(NodeId node);

 private:
  struct Inode {
    /// One opening at a time chooses its content. It waits for reads meanwhile, so none may need
    /// this. It makes no new content while an earlier server's handles are left.
    std::mutex choosing;
    std::set<uint64_t> handles;
    /// It is null without them, and until an earlier server's have been opened anew.
    std::shared_ptr<Content> content;
    Content::Legacy legacy;
    bool is_forgotten = false;
  };

  std::shared_ptr<Inode> inode_of(NodeId node);
  Content::Legacy take_legacy(Inode& inode);
  /// Frees the checksums of closed files, whose inodes the kernel may keep for months.
  void drop_legacies();
  /// Fails with ESTALE, so that the kernel looks the name up again, unless it has just done so.
  void ask_for_new_look_up(NodeId node, uint32_t thread, std::optional<NodeId> last_try);
  Fd open_source(NodeId node, const Rights& caller, uint32_t thread,
                 std::optional<NodeId> last_try);
  Fd open_seal(NodeId node, const Rights& caller);
  /// The seal that counts for this caller, if any, and whether it does for all users.
  std::pair<std::shared_ptr<const Seal>, bool> find_seal(NodeId node, const Content& content,
                                                         const Rights& caller);
  std::shared_ptr<OpenFile> open_anew(uint64_t handle);
  [[noreturn]] void watch();

  const FuseConnection& kernel_;
  Openings& openings_;
  Records& records_;
  Inodes& inodes_;
  NodeStreams node_;
  uid_t sealer_;
  Checksums checksums_;
  std::mutex mutex_;
  /// By the handles of an earlier server's openings.
  std::map<uint64_t, std::shared_ptr<Given>> inherited_;
  std::unordered_map<NodeId, std::shared_ptr<Inode>> cached_;
  std::map<uint64_t, std::shared_ptr<OpenFile>> files_;
  /// The inode for which each thread has last been given ESTALE. All threads outside this process's
  /// PID namespace are thread zero.
  std::multimap<uint32_t, NodeId> last_tries_;
};

}  // namespace pagelend::mount
