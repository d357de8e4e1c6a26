#pragma once

#include <map>

#include "files/mount/inodes.h"
#include "files/mount/mount.h"
#include "files/mount/rights.h"
#include "os/fuse_connection.h"

namespace pagelend::mount {

/// Keeps `getcwd` true for the folders that programs have entered. The kernel answers that from its
/// cached names, and moves one only when a look-up of another gives its inode. So when such a
/// folder is renamed or removed in the source, this looks its names up in the mount. Any thread may
/// use it.
class WorkingFolders {
 public:
  /// It takes over an earlier server's folders, and starts a thread that lasts for ever. That keeps
  /// what the process now has open.
  WorkingFolders(const FuseConnection& kernel, Records& records, Inodes& inodes,
                 const Settings& settings);

  /// Whether it is one of the threads that make those look-ups.
  static bool is_visitor(uint32_t thread);
  /// It waits for the source. The thread has the process's own rights.
  void enter(NodeId folder, const Rights& caller);
  /// That thread's look-up has failed, so the kernel has taken the name from everybody.
  void restore(const std::string& path, uint32_t thread);
  /// The kernel has dropped the inode.
  void forget(NodeId node);

 private:
  struct Entered {
    /// Its link is the rights of whoever has entered last.
    Records::Number record;
    /// From the top, as it was last seen in the source.
    std::optional<std::string> path;
    /// Whoever was refused the old name drops it when they next run, even if it is the new one by
    /// then. So a visit is repeated, after ever longer pauses.
    Duration pause{};
    Time next_visit = Time::max();
  };
  struct Visit {
    std::string path;
    Records::Number rights;
    bool enters;
  };

  void watch_names_in(NodeId folder, const Rights& caller);
  /// As `poll` takes it.
  int ms_until_next_visit();
  void await_change();
  std::vector<Visit> take_due_visits();
  void make(std::vector<Visit> visits) const;

  Records& records_;
  Inodes& inodes_;
  std::string target_;
  Fd events_;
  Fd wake_;
  std::mutex mutex_;
  std::map<NodeId, Entered> entered_;
  std::map<NodeId, int> watches_;
};

}  // namespace pagelend::mount
