#pragma once

#include <map>
#include <set>

#include "files/mount/ledger.h"

namespace pagelend::mount {

/// The folders whose inodes have got new names. Before Linux 6.14, a look-up that has found the old
/// name in the kernel's cache asks for the one that this has by then. Nothing tells it from a true
/// look-up of the new name, but after ESTALE either asks for its own. Any thread may use it.
class Moves {
 public:
  /// Before any look-up of the new name is answered.
  void begin(NodeId folder);
  /// Whether that thread's look-up, which has found the folder, may be of its old name. It says so
  /// once at most.
  bool may_have_carried(NodeId folder, uint32_t thread);
  /// The thread has come as far as that inode.
  void note_request(NodeId node, uint32_t thread);
  void forget(NodeId node);

 private:
  struct Move {
    /// Those who have looked the folder up since, and are older than the move's end.
    std::set<uint32_t> threads;
    /// By then the kernel had moved the name. It is the time since boot.
    Duration end = Duration::max();
  };

  std::mutex mutex_;
  std::map<NodeId, Move> moves_;
};

}  // namespace pagelend::mount
