#pragma once

#include <map>
#include <set>

#include "files/mount/inodes.h"
#include "files/mount/rights.h"

namespace pagelend::mount {

/// Holds the files that are bound elsewhere, as into a container, so that they outlast their names.
/// Holding all would keep removed ones on the disk, and their folders on NFS. Binding sends only a
/// look-up, so the mount tables are searched for a while after each. Any thread may use it.
class BoundFiles {
 public:
  /// It starts a thread that lasts for ever.
  explicit BoundFiles(Inodes& inodes);

  /// That regular file has been looked up or opened.
  void note_use(NodeId file, const Rights& caller);

 private:
  struct Use {
    Rights caller;
    Time time;
  };

  void follow_tables();

  Inodes& inodes_;
  /// Only the thread uses it.
  std::set<NodeId> held_;
  std::mutex mutex_;
  std::map<NodeId, Use> recent_;
};

}  // namespace pagelend::mount
