#pragma once

#include <condition_variable>

#include "files/mount/ledger.h"

namespace pagelend::mount {

/// Keeps `flock`'s locks by the source's file. The kernel would keep them by the inode, of which a
/// file may have several. Record locks stay the kernel's: on a read-only mount none excludes
/// another. Any thread may use it.
class Locks {
 public:
  Locks(Ledger& ledger, Openings& openings) : ledger_(ledger), openings_(openings) {}

  /// Returns once the opening has that lock, or throws std::system_error.
  void set(const fuse_in_header& request, const fuse_lk_in& wanted);
  /// The caller of that request has had a signal.
  void interrupt(uint64_t request);
  /// Before it is freed.
  void release(Ledger::Opening& opening);

 private:
  bool is_excluded(const Ledger::Opening& opening, int lock) const;
  bool is_interrupted(uint64_t request) const;

  Ledger& ledger_;
  Openings& openings_;
  std::mutex mutex_;
  std::condition_variable changed_;
};

}  // namespace pagelend::mount
