#pragma once

#include <filesystem>
#include <list>
#include <memory>

#include "files/mount/ledger.h"
#include "os/fd.h"

namespace pagelend::mount {

/// A file, folder or link of the source. The descriptor only names it.
struct Found {
  std::shared_ptr<const Fd> name;
  struct stat status{};

  int fd() const { return name->get(); }
};

/// Opens anew what a descriptor stands for. Throws std::system_error.
Fd open_for_reading(int found);

/// Which of the source's files each of the kernel's inodes stands for. A folder that the kernel
/// knows is held open, so that a program stays in it whatever becomes of its name. No inode ever
/// gets another name, and the top fails with ESTALE once the source has been replaced. Members wait
/// for the source, with the rights that their thread has, and throw std::system_error. Any thread
/// may use it.
class Inodes {
 public:
  /// `source` is absolute, and has no link in it.
  Inodes(Ledger& ledger, Records& records, std::filesystem::path source);

  /// What has that name now, with its status as its server has it.
  Found find_in(NodeId folder, const std::string& name);
  /// What has the inode's name now, which may be another file.
  Found find_by_name(NodeId node);
  /// The inode's own file, with its cached status. ESTALE or ENOENT if that is out of reach.
  Found find(NodeId node);
  Found find_seal_of(NodeId node);

  /// A file has several inodes while programs have several of its contents open, since an inode
  /// has one cache. `twin` chooses among them.
  NodeId node_of(NodeId folder, std::string_view name, const Found& found, uint32_t twin);
  /// Whether `inside` is or lies in a folder that had that name, and has lost it to `node`.
  bool is_in_predecessor(NodeId inside, NodeId folder, std::string_view name, NodeId node) const;
  /// The path from the mount's top, which begins with a slash unless it is empty.
  std::string path_of(NodeId node) const;
  /// What programs get as `st_ino`. Those of the first file system are the source's own.
  uint64_t number_of(dev_t device, uint64_t inode);

  /// These count the look-ups that the kernel remembers.
  void remember(NodeId node, const Found& found, uint64_t lookups);
  /// Says whether none is left.
  bool forget(NodeId node, uint64_t lookups);
  /// Holds a regular file as it does folders, until `let_go`.
  void hold(NodeId file);
  void let_go(NodeId file);
  /// As it was last found.
  std::optional<struct stat> last_status(NodeId node);

 private:
  /// A record has this, and then the name.
  struct Head {
    NodeId folder;
    uint64_t device;
    uint64_t inode;
    /// Tells a folder from a later one with its inode's number.
    uint64_t birth;
    uint32_t type;
    uint32_t twin;

    static Head of(NodeId folder, const Found& found, uint32_t twin);
    bool operator==(const Head&) const = default;
  };
  struct Known {
    uint64_t lookups = 0;
    /// It has a descriptor while it is held.
    Found found;
    std::list<NodeId>::iterator held;
  };

  std::pair<Head, std::string> record_of(NodeId node) const;
  Records::Number number_of(const Head& head, std::string_view name);
  Found find_top();
  std::shared_ptr<const Fd> folder_of(NodeId node);
  std::shared_ptr<const Fd> held(NodeId node);
  /// Under the lock. It gives a descriptor to close after that, since closing may wait.
  std::shared_ptr<const Fd> keep(NodeId node, const Found& found);

  Ledger& ledger_;
  Records& records_;
  std::filesystem::path source_;
  size_t most_held_;
  std::mutex mutex_;
  std::unordered_map<NodeId, Known> known_;
  /// The folders that are held, the one used last at the end.
  std::list<NodeId> held_;
};

}  // namespace pagelend::mount
